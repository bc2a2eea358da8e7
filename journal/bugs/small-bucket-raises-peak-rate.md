# A flow paced at 5 to 6.8 Mbps on a 4 Mbps shaper

- **Found by:** The short audit, which broke `flow_burst` in 1 of 62 runs (K66).
- **Symptom:** With 16 of the audit's lossy links and three failovers on a loaded host, two runs had 10 and 7 flows
  over the bound.
- **Cause:** A replay of those runs' delivery reports showed four.

| Cause | Fix |
| --- | --- |
| A train of 26 KB counted as having emptied the bucket, even if it was slower than the link. Its last two datagrams then proved 5.7 Mbps. | A segment counts only together with the 26 KB before it, unless it has waited and is evenly spaced. |
| A stall of 50 ms merged the arrivals, and their average raised the rate by 7% at once, which counted as a measurement. | One step is limited to what the pacing gain explains. |
| A failover carried the peak rate with its unproven growth of up to 20%, and the next gateway paced 14% above that. | The carried and reported capacity excludes that growth. |
| Unproven growth counted as proven after a cut, after a fall that was undone, or after a peak of the sent rate that had only built a queue. | It stays unproven. Growth that raises the pacing rate needs the current rate, less its queue. |

- **Result:** Five more such runs had no flow over the bound, but 1 of 11 short audits had: a stall of 7 ms had counted
  as a wait. The condition of even spacing was added for that, and checked by a replay of the recorded reports.
- **What remains:** In that replay of 14 runs, two consecutive stalls of 10 ms still raise one flow's pacing rate to 5.7 Mbps
  for 51 ms. Its run passed, but such a rise can break the bound. It has no test.
- **Cost:** `link_mbps` can be up to a sixth under the rate that the flow is trying.
- **Tests:** `PeakRateFilterTest` and `SmallBucketTest.UnprovenGrowthDoesNotReachTheNextGateway`. The last cause has no
  test of its own.
- **Failed attempts:** Limiting the average by the send times, or by the last 26 KB, made marginal seeded tests miss
  `fair_share` by 0.1 to 5 points. The second also gained nothing on the replayed reports. Both were left out.
