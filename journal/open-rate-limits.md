# Limits of rates and freezes that stay open

Unless a row names another test, its expected failure is in `KnownLimitsTest`. The figures are simulated.

| Bug | Shown by | Why it stays |
| --- | --- | --- |
| K15, `link_mbps` under jitter | A light flow's estimate is 36 Mbps on a link of 200 | Its trains are shorter than the jitter of 10 ms. A train that measures the link would need hundreds of kilobytes of padding. No new attempt was made. |
| A light flow's burst after its jittery link fell | `KnownRateLimitsTest.KnownBugLightFlowBurstsLongAfterItsJitteryLinkFell`: up to 70 ms in 3 of 8 seeds, and 740 ms in an independent test's real run | By reading, jitter hides the fall, and the next verification train has the old rate's size and pace. No fix was tried. |
| A proxy with Nagle's algorithm | `KnownRateLimitsTest.KnownBugProxyWithNaglesAlgorithmLowersEstimate` | See [its entry](bugs/proxy-delay-lowers-estimate.md). |
| K20 and K38, shares on a gateway that lacks CPU time | `scripts/benchmark core_limits`. Simulated, 16 workers on one core miss a share by 24%. | The same load keeps the shares within 6% if the uplink limits it to the same rate instead. The collapse of K20 has no test. [cpu-batching.md](cpu-batching.md) has the attempts. |
| K40, shares in a storm | A flow that repeats keyframes of 300 KB gets 19% less than its share of 7.7 Mbps | Each keyframe expires partly sent, as in K52. Whether the 14 random storms had this cause is not known. No fix was tried. |
| K47, a download in a 300 ms buffer | A freeze of 11.7 s | While a FIFO queue exceeds 250 ms, every frame is late whatever its size, and promise 2 forbids showing it. The flow could end that only by [overflowing the queue on purpose](repeated-recovery.md). |
| K49, 10% ingest loss on every gateway | `test_sessions_stay_when_every_gateway_loses_on_ingest` | TCP's timeouts stall the stream on any gateway. [Three designs failed](sequential-loss-tests.md). It needs another ingest transport. |
| K52, fixed keyframes of 300 KB | No resume at a share of 4.8 Mbps | 300 KB within the deadline of 250 ms need 9.6 Mbps and their headers. Under 2.2 Mbps, the keyframe alone exceeds a second's share by 10%, so no fix exists. Between the two, the gateway could lend a flow that second's share. That was not tried. |
| K53, unequal rates on a shared link | A Jain's index of 0.86 among eight sessions | Sessions converge only through the cuts of the [share limiter](share-limiter.md). No new attempt was made. |
| K54, light flows after a fall of the uplink | `PacingRateTest.KnownBugProbesOfFallenUplinkDelayLightFlows`: a p99 of 18 ms | After a fall to 40 Mbps, the next two probes reach 47 and 41.6 Mbps and build a queue. [Slower probes](real-uplink.md) met the target in only half of the cases. No new attempt was made. |
| K62, light flows under bursts of loss | A p99 over 10 ms | The [best block code](parity-by-cost.md) needs 2.42 times the payload for that, and the limit is 2. |
| K64, keyframes of 20 KB on a slow link | No picture at 0.6 Mbps | Their payload alone takes 267 ms, which is over the deadline. The other eased workloads, fixed keyframes on fading links and `small_fleet.toml`, were not restored and have no test. |
