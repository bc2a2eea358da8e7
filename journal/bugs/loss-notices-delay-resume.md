# A backlog of loss notices delayed the picture by seconds

- **Found by:** An independent test of the core.
- **Symptom:** After a 20 s outage of a stream with idle ticks, the picture took 6.5 s, and unsent frames were
  `network_loss`.
- **Cause:** The gateway sent 48 ranges for each round trip. Past 1,024 ranges it also erased the oldest, for which the
  client then waited.
- **Fix:** Each send adds up to 256 of the later ranges, in turns, unless the client is silent. The two oldest ranges
  merge as `unknown`.
- **Cost:** Up to 2 KB more for each send while there is such a backlog.
- **Test:** `FrameOutcomesTest.ResumesAtOnceAfterOutageWithManyLossRanges` and
  `GatewayKeepsNoticeOfEveryIndexBeyondItsRangeLimit`.
