# A successor desktop repeated shown indexes

- **Found by:** an independent test of the C API, in 3 of 3 runs.
- **Symptom:** A successor desktop with the state file repeated indexes that had been shown, when its first client was new. If the
  predecessor was offline, its last frames had no outcome or the successor's.
- **Cause:** The successor read its running predecessor's position at its activation, but only a client's report raised its index.
- **Fix:** It adopts that position, with its idle ticks and its client.
- **Cost:** None. [Windows was fixed later](windows-second-open-displaces-state-file.md).
- **Test:** `FrameOutcomesTest.SuccessorContinuesAfterItsRunningPredecessorIfItsFirstClientIsNew` and
  `SuccessorReportsTheFramesAndIdleTicksOfItsOfflinePredecessor`.
