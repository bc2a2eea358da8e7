# A client without a network reported `ACTIVE` for 12 s

- **Found by:** An independent test of the C API.
- **Symptom:** The cause came after 14 s, not within 3 s. The desktop stayed `ACTIVE` for 10 s.
- **Cause:** The state changed only when a connection was removed, and a silent connection hid the errors of new dials.
- **Fix:** `StateReporter` derives the state at each update. After 2 s of silence it is `CONNECTING`, with the step for
  which the oldest dial waits, `gateway_silent` or `peer_silent`.
- **Cost:** `ACTIVE` can repeat with the same epoch.
- **Test:** `SessionLifecycleTest.BothEndsLeaveActiveStateDuringOutage`.
