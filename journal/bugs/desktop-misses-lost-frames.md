# A desktop never learned of the frames that a failover lost

- **Found by:** Independent tests of the C API and of the core (idle-ticks-lost-in-failover).
- **Symptom:** `lost_frame_count` was 1 at the desktop and 39 at the client. Ticks without a change were
  `gateway_failed`.
- **Cause:** `end_epoch` cleared the queue with its reasons, and `start_epoch` told only the gateway.
- **Fix:** Queued frames get their own reasons. Once in each epoch, the client sends `InterruptedFrames`, and
  `LossReporter` reports each sent frame in it once.
- **Cost:** A new end-to-end message. With a 0.2.0 client, the desktop learns only of its queued frames.
- **Test:** `FrameOutcomesTest.BothEndsLoseTheSameFramesAndNoIdleTickInSilentFailover`, and `FrameOutcomesPropertyTest`.
- **Rejected:** Reporting every unconfirmed frame at the activation. The client may have shown some of them.
