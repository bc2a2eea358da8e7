# Loss on the way from the desktop was blamed on the encoder

- **Found by:** independent test of status and metrics.
- **Symptom:** with 35% of the segments dropped, status said "The network carries all that the encoder produces".
- **Cause:** no signal covered the stream from the desktop.
- **Fix:** status names `desktop_link` while that stream stalls for longer than a frame's deadline.
- **Cost:** the ledger counts these seconds under no bottleneck, because endpoints of release 0.2.0 refuse a record with
  a tenth counter. A minute is still named after its other seconds.
- **Tests:** `ReportedStatusTest.StalledIngestIsNotAnIdleEncoder`; `KnownIssueLedgerHasNoBottleneckForStalledIngest` is
  expected to fail.
