# The last audit of 0.2.0

The rate controller, the health monitor, the frame age estimator and the policy catch-up were rewritten after the
[first audit](audit-on-a-kernel-network.md), and its short form then failed 48 of 48 runs. The runs below are from a
32-core VM, except the last. No check or scenario of the audit changed between them.

## Audit

| Code | Short form | Full form |
| --- | --- | --- |
| 8dd451e, which assumes a bucket of two packets on every link | 10 of 16 | 18 of 20 scenarios: `flow_burst`, `reason_late` |
| The same, and the spacing of arrivals counts only on a saturated link | 32 of 32 | Not run |
| 3ef6a12 | 10 of 10 | 19 of 20: `gateway_rate`. Six more runs of `narrow_links` passed. |
| d94a282, on 8-core VMs | 38 of 40: `flow_burst`, `mutations` | 17 of 20: `resume_time`, `fair_share`, `flow_burst` |

**`flow_burst`.** The first guess was that `ShaperModel` took the bucket of `tbf` for a shaper and probed again. A log of
every delivery report showed otherwise. `PeakRateFilter` trusted the spacing of a segment whose first sample was delayed by
more than the timing error. A real send call varies by 0.1 to 0.3 ms while that error reads 0.1 ms, so a segment of 3 ms
that still used tokens measured 5.1 to 6.7 Mbps on a 4 Mbps link. The six failures whose log showed the segment each had
one interval far faster than the whole. The filter now also requires a wait of one transmission time and even spacing.

**`reason_late`.** One frame was `late` at 220.96 ms. The client's shortest deadline equalled the audit's bound of 221 ms, and
left nothing for the estimate's own error. The deadline is now 1 ms longer.

**`gateway_rate`.** With a real uplink 2% under the pacing rate, one second carried 87%, shortly after host stalls of 3 to
6 ms. Each probe there reaches the configured rate, so the estimator forgets the capacity and measures it again from one or
two observations. That is read from the capture and the code, and was not traced.

**`mutations`.** Removing 11 cursor updates made no freeze of 167 ms, because late ticks had bunched them. The mutation now
delays one update by exactly that limit.

These failures of d94a282 remain, and their causes are not known:

| Scenario | Failure |
| --- | --- |
| `mixed_faults` | A flow that had filled its 4 Mbps link paced at 5 to 6.8 Mbps for 0.1 s, which is 2.5 ms over `flow_burst`. |
| `unusual_paths` | The flow with 10% loss was 0.9 ms over `flow_burst`. |
| `gray_loss_desktops_in` | One session with 150 ms of delay resumed after 3.17 s. |
| `slow_uplink` | One flow got 88.8% of its share, after the uplink had recovered. |

## Other findings

| Method | Finding |
| --- | --- |
| 27 fuzz targets, 130 to 170 s each | An expiry horizon before 1970 made the policy table depend on the merge order. |
| The same again, at 14a6f7c | `peer_message` passed an entry's time as the wall clock, which overflowed. No clock has such a value, so the target now clamps it. |
| A list of the parsers without a target | The etcd key `policy_holders` cast any number to a gateway id, and the retention clock accepted a time that overflows. |
| `tests/process/live_upgrade.py` | A starting gateway deleted the temporary file of its neighbor's slot upgrade, and the neighbor exited. Earlier single runs and the fixtures had missed that race. |

## Review of changed checks

| Change | Verdict |
| --- | --- |
| The fluid model was to subtract all bytes outside an attachment from the uplink. | Rejected, because probes could then take any share. They may count only by their session's weight. |
| The test of a static screen's traffic went from 1 session to 320, and assumed the standby's part. | Rejected. `StaticTrafficTest` now measures the 20 kbps with real standbys. |
| The p99 of light flows under bursts of loss may be 75 ms, where 0.1.0 kept 10 ms. | Accepted as a regression: [parity](parity-by-cost.md) is now limited to twice the payload. |
| A test of 10% ingest loss on every gateway tolerates `picture_age`. | It tests that no session moves. The promise is broken there. |
| A simulated worker pays half for an operation on a cached flow. | Removed: it was not measured, and it favored batching. |
| The generator draws no fixed-size keyframes for a link that fades under 4 Mbps. | Accepted: promise 5 defines that session as failing. |
| The audit divides a gateway's deviation among its backlogged flows, and allows for challenges in a cut tunnel. | Accepted: both are bounded by what the capture shows, and their mutations are still caught. |
