# The link estimate stayed low after a dip

- **Found by:** An independent check of recorded traffic.
- **Symptom:** With 1 ms of jitter, a 100 Mbps link was estimated at 5 Mbps 30 s after a dip to 2 Mbps.
- **Cause:** A fast link cannot be told from one with a bucket of two packets, which the lower bound subtracts from each
  train. So frames of a few datagrams proved no rise. They still counted as measurements, which stopped the unproven
  growth.
- **Fix:** `PeakRateFilter` compares the delay at the end of each train with the predicted one. While it is under a
  quarter and the flow fills its rate, the rate grows by 10 to 60% a second, within the existing bound of 1.2 times the
  delivered rate. Under a quarter of its recent maximum, a flow that uses a third of its rate grows too, and padding delivers
  what its frames do not.
- **Cost:** That padding, for up to a minute after a fall. Behind a small bucket, the rate is tried until a queue forms. One of 22 simulated links still stays low: the
  video trace on an 8 Mbps shaper with a 3 KB bucket, a 10 ms queue and jitter.
- **Test:** `RateControlTest.EvenFramesRegainTheLinkAfterADipThroughJitter`, and for the padding,
  `LinkChangeTest.CursorOfIdleScreenRegainsItsRateAfterDip`.
- **Failed attempts:** Subtracting the whole transmission time of the base delay's sample left no predicted delay at
  about 4 Mbps, and one real session in six stayed there. Growth during congestion loss broke `link_rate` behind a
  policer. The first version, in commit 5b6c620, broke `flow_burst` in 2 of 3 short audits and was undone. It made
  unproven growth common, which [other faults](small-bucket-raises-peak-rate.md) then took for proven.

## With 10 ms of jitter

- **Symptom:** Six seconds after a 50 Mbps link's dip to 2 Mbps had ended, six simulated estimates were 2.3 to 3.9 Mbps.
- **Cause:** Such jitter hides the delay of a frame, so only the growth of 10% a second remained. With 25 ms, a datagram with
  little jitter also confirmed a false shaper, whose rate never rose.
- **Fix:** `RiseTester` measures with a continuous train. Of 16 sessions, 13 then had 26 to 42 Mbps, and three had 7 to 12.
  A burst confirms a shaper only if it is larger than the base delay's sample, and its delay is within a sixteenth of its transmission time.
- **Second cause:** Jitter left those three estimates 10 to 15% too high in the dip. The model of the flow's own queue then drained
  too fast, took 34 of 567 ms for another flow's, and the share limit fell to 6 Mbps. After a fall of the capacity, the limit now holds while
  under a fifth of a long queue seems foreign. Two of the three then have 27 and 39 Mbps.
- **Cost:** Padding at up to the link's rate for seconds after a dip. After a lasting fall, a test of 80 ms or 64 KB or more every 1 to 30 s.
  In its first 37 s, that added 0.04 to 0.14 Mbps to video on links of 3 to 6 Mbps, and 1 to 13 ms to its p99 delay.
- **Tests:** `EstimateReturnsAfterDipThroughJitter` and `RiseTestDisplacesNoFlowOfSharedLink` of `RateControlTest`.
- **Failed attempts:** Testing up to the share limit let one flow displace the others of a link that had fallen. The mean Jain's index of
  16 runs with six sessions and 5 ms of jitter fell from 0.93 to 0.87. With no test under any share limit, it is 0.95.
  Testing light flows at any timing error doubled their padding, and failed two tests of its limits.
- **Real processes:** Five sessions on 30 Mbps, after 8 s at 2 Mbps, all had over 20 Mbps within 8 s. One of them had taken its link
  for a shaper, and took longest. In two other runs, one such session still had 2 Mbps after 10 s.
- **What remains:** A light flow notices a fall late, so it usually gets a share limit: five of six stayed at 2 Mbps for 12 s.
  Shared, shaped and volatile links and unresponsive flows get no test, and a failover forgets the earlier rate.
  The last of the 16 takes half of a later queue of 48 ms for another flow's, and stays at 12 Mbps:
  `KnownLimitsTest.KnownBugSomeEstimatesStayLowAfterDipThroughJitter`. In `TestPath`, a flow of 2 Mbps still estimated 14 Mbps six seconds
  after its link had fallen to 3. Four simulated light sessions found such a fall within 2 s.
