# Loss on the way from the desktop was blamed on the encoder

- **Found by:** independent test of status and metrics.
- **Symptom:** with 35% of the segments dropped, status said "The network carries all that the encoder produces".
- **Cause:** no signal covered the stream from the desktop.
- **Fix:** status names `desktop_link` while that stream stalls for longer than a frame's deadline.
  The ledger counts those seconds in the bits from 40 up of the record's version, which only has to rise.
- **Cost:** up to 6 bytes in such a record. A query of release 0.2.0 shows those seconds under no bottleneck.
- **Tests:** `ReportedStatusTest.StalledIngestIsNotAnIdleEncoder` and `.LedgerCountsStalledIngestAsDesktopLink`.
- **Rejected:** a tenth counter, because endpoints and gateways of release 0.2.0 refuse a record that has one.
