# The uplink's estimate stayed 15% low after a fall

**Found by.** The fault search (K16, K41)

**How it showed.** `gateway_rate` broke in 8 of 20,000 difficult seeds with a `set_uplink`. In seed 2000097017590, the
gateway paced at 69 Mbps on an uplink of 84 for the rest of the run.

**Cause.** A low first estimate starts a fast probe. The limit's lagging mean at the probe's end counted as the exact
capacity, although it is far under it when the limit grows fast. The next probe then grew by 0.9% a second.

**Fix.** The end of a probe gives a range, from that mean to the last limit. The next probe crosses the range in a second, so
each one narrows it. Six of the eight seeds pass. In 2000097001937 and 2000097009871, a short burst gives a first estimate of
45 to 70% of the uplink, and the adaptive encoders need over a second to follow the correction.

**Cost.** One or two more short queues on the uplink in the seconds after a fall.

**Test.** `UplinkEstimatorTest.ConvergesAfterFastProbeFromLowFirstEstimate`, and seeds 2000097001899 and 2000097018553.
- **Correction:** Crossing every range that fast raised the light flows' p99 on a halved uplink from about 4.7 ms to 5.1 to 6.5 ms
  in four of six seeds, which broke `PacingRateTest.FollowsUplinkThatHalvesAndRecovers`. Only a range of over 8% is crossed
  that way. One of those seeds keeps its 6.5 ms.
