# Submitting a frame from `handle_frames_lost` overflowed the stack

- **Found by:** An independent test of the C API.
- **Symptom:** SIGSEGV while the session had no gateway.
- **Cause:** `submit_frame` called the callback, which called `submit_frame`.
- **Fix:** `LossReporter` queues losses and never nests callbacks. A loss that a callback causes is reported 16 ms
  later, so such an application does not spin either.
- **Cost:** That delay.
- **Test:** `SessionLifecycleTest.LossCallbackMaySubmitFramesWithoutGateway`.
