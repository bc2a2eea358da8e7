# A probe raises an earlier frame's recorded pacing rate (open)

- **Found by** the fault search.
- **Symptom:** after a pause of over 500 ms, the `sends` row before it has the rate of the pause's probes. docs/scenarios.md
  defines the column so. Only `flow_burst` uses it.
- **Cause:** a probe has no row, so one value stands for both the frame and the pause.
- **Failed attempts:** [recorded-pacing-rate.md](../recorded-pacing-rate.md). Leaving probes out gave false bursts. A fix needs a
  second rate in the row, and so a new version of the stored table. That was not tried.
- **Test, expected to fail:** `SendReporterTest.FrameBeforePauseHasItsOwnRate`.
