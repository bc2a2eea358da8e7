# A desktop that outlived its successor stayed active without a picture

- **Found by:** An independent test of the C API.
- **Symptom:** Both ends reported `ACTIVE`, and neither frames nor input passed.
- **Cause:** The client had retired that instance's keys but accepted its epoch. Only a gateway that held the successor
  could send `replaced`.
- **Fix:** The client ignores a retired desktop's epochs and messages, and answers with `DesktopReplaced`.
- **Cost:** A new end-to-end message. A 0.2.0 desktop ignores it, and its client stays `CONNECTING`.
- **Test:** `SessionLifecycleTest.DesktopThatReturnsAfterItsSuccessorDiedIsReplaced`.
- **Rejected:** Accepting the instance again, which would let a gateway replay its traffic.
