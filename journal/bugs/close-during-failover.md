# A close during a failover lost accepted channel bytes

- **Found by:** An independent test of the C API.
- **Symptom:** After a silent gateway failure, `vuora_destroy_session` waited 3 s and delivered nothing.
- **Cause:** A closing end no longer chose gateways, and gave up for good once its primary did not reach the other end.
- **Fix:** `close_session` only requests the close. The session works as usual until its data is acknowledged or 3 s
  have passed.
- **Cost:** A close with unacknowledged data and no gateway takes 3 s, where it was immediate.
- **Test:** `SessionLifecycleTest.ClosingDesktopFailsOverToDeliverChannelBytes` and
  `ClosingClientWaitsForFailoverToDeliverInputAndChannelBytes`.
