# Four teardown paths omitted or guessed a report

- **Found by:** Independent readings of the code.
- **Symptom:** A flow that closed after its resume deadline was not counted as a slow resume. A client called every end
  of its primary `connection_closed`. A reader that closed at once never acknowledged its last bytes. The statistics
  were 0 after `system_error`.
- **Cause:** Only the normal path counted or reported each of them.
- **Fix:** `close_flow` counts the deadline, the client reports the gateway's close reason or `gateway_silent`, a
  closing end sends its delayed acknowledgment, and the statistics are saved before the endpoint is destroyed.
- **Cost:** None.
- **Test:** `FrameOutcomesTest.CountsSlowResumeOfFlowThatCloses`,
  `SessionLifecycleTest.ClientReportsWhyItsPrimaryClosed` and `ClosingReaderAcknowledgesTheLastBytes`,
  `ApiTest.KeepsStatisticsAfterSystemError`.
