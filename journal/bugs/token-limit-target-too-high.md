# The target under a token's limit was too high

- **Found by:** An independent test of the core.
- **Symptom:** Under `max_mbps`, an encoder that obeyed its target lost up to 79% of its frames.
- **Cause:** The limit clipped the finished target, which removed the allowance for messages and the reaction to a
  queue. Parity was planned for the rate of the link.
- **Fix:** The limit, less the overhead, is an input of the target and of the repair policy.
- **Cost:** None.
- **Test:** `VideoFlowTest.TargetUnderTokenLimitLeavesRoomForMessages`.
