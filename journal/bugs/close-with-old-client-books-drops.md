# Closing a session with a 0.2.0 client booked false drops

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** The close took 0.9 s, and the ledger had drops on loopback.
- **Cause:** The desktop waited for `ClientEnd`, which that client sends only after it has abandoned its primary.
- **Fix:** A heartbeat of the client within 600 ms of `SessionEnd`'s arrival also ends the wait.
- **Cost:** None.
- **Test:** `SessionLifecycleTest.DesktopClosesPromptlyIfItsReachableClientSendsNoEarlyAnswer`.
