# The delay from the desktop to its gateway counted twice

- **Found by:** An independent check of a recorded load.
- **Symptom:** A true age of 81 ms was reported as 156 ms. Beyond 125 ms one way, the session never started.
- **Cause:** The capture time was converted to a lower bound that is early by the return path. A round trip over 250 ms
  was taken for a stall, whose updates are ignored.
- **Fix:** The conversion adds half of the minimum round trip beyond 5 ms. A long round trip is accepted once a later
  heartbeat has repeated it.
- **Cost:** On an asymmetric route to a distant gateway, ages are wrong by half the asymmetry.
- **Test:** `DistantEndTest.DistantDesktopStreamsWithTrueAges`.
