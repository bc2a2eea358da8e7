# An independent audit of the promises

`vuora check` was written beside the product, and parts of it were narrowed after failures. `scripts/audit` was written without
reading it. It uses only the scenario file and the contractual columns of `vuora export`, on four scenarios that use every action
and every key but `video`, simulated and real. It also recomputes `summary.json`, compares the report with it, and tests the
defaults, refusals and exit codes. The FIFO scheduler is its negative control. Process tests compare `/metrics`, `status`, the
archive and the kernel's counters with the ledger.

## Faults found

The real runs shared 8 cores with builds, at a load average of 30 to 45. A quiet host would have hidden the first two.

| Fault | Cause | Fix |
| --- | --- | --- |
| Every backlogged flow got up to 17% under its share. | The gateway often woke 2 to 4 ms late. Its 1 ms bucket turned the rest into debt, faster than 3.5% of headroom repaid it. | Debt over 45 ms deepens the bucket, within the 5 ms ceiling. Forgiven debt in three concurrent pairs of runs: 7.7, 4.1 and 13.6 MB before; 1.6, 1.7 and 5.0 MB after. |
| A flow on a steady 12 Mbps link fell to 6 Mbps. | One overflow of a 50 ms queue looked like a shallow buffer, which set the pacing gain to 1 for many seconds. Each wrong decrease of the estimate then stayed. | Tail loss shrinks bursts only under 10 ms of queue delay. The first guess, a corrupted base delay, was wrong. |
| A restarted client was paced at 33.6 Mbps on a 20 Mbps link. | The desktop discarded the estimate, and the checker exempted the case. | An estimate under the initial one is kept. Only a restart of both ends is exempt. |
| A simulation reported a 204 ms stall. | An idle gateway takes no samples. | A gap is a stall only if traffic was offered. |

## Faults that remain

- On the overloaded host, `fair_share` still missed by -10 to -11% in 29 of 9,329 windows, against 2,045 of 9,496 before.
- In one real run, a flow that kept its link's queue full sent 10.4% over the capacity. The probable cause is that its own queue
  becomes the base delay after 5 s.
- In another, flows of weight 1 got 13 to 18% over their share while a flow of weight 20 left part of its own unused. That flow
  was shedding and waiting 6 frames for each keyframe. The simulation passes.
- A late relay reads several tunnelled datagrams with one timestamp, which showed as a 5.4 ms burst.

## Tests that were narrowed after a failure

| Change | Verdict |
| --- | --- |
| A drain is timed from its last frame. | Valid: a drain is no fault. The audit times it from the event, and it passes. |
| An overloaded rig makes every timed clause inconclusive. | Valid: it gives exit code 3, never 0. |
| A killed client's unreported tail, and datagrams that a reordering link held at a kill, are exempt. | Valid: no process has better evidence. |
| Overlapping pauses are one fault, and a paused client may decode its keyframe late. | Valid. |
| A killed gateway's discards were never judged. | Tightened: only the loss of its disk is exempt. |
| The fault search draws only keyframes that cross their link in 120 ms. | Valid. With forced keyframes of up to 500 KB, about 95 seeds added one failure, which promise 5 defines as one. Keyframes of 150 to 900 ms on 4 and 20 Mbps links kept every promise. |
| Tail repair from 65 to 100 ms, the tunnel switch from 1.5 to 2 s, and no carried estimate near 0. | Hid regressions. The product was fixed and the limits restored. |
| A last frame that is lost whole is repaired 35 ms later. | **Looser.** It is the cost of less frequent feedback. |
| The first estimate of a 300 Mbps link is within 15%, not 10%. | **Looser.** It is the cost of smaller probes. |
| Under jitter, a light flow need not pace at half of the capacity. | **Looser.** The estimator misses that limit. |

The last three limits are no part of the five promises. All three were later restored, by changes to the product
(journal/pacing-limit.md, journal/repair.md).

## The audit's own errors

It first judged a flow as backlogged in a window whose first part had no overload, took a frame's pacing rate for a point sample
although repairs overlap later frames, and expected `delivered` for datagrams that reached a closed socket. It also required
the first frame shown after a move to be a keyframe, but promise 2 has a late keyframe decoded. It now accepts that, and times the
resume to a keyframe that is shown.

## Repeated after the last change

On a 32-core VM, all four scenarios passed, simulated and real, with no violation in 2.6 million cases. The real
`uneven_shares` failure did not recur there, and was not diagnosed.

The fault search on the same build failed 162 of 10,000 new seeds (docs/simulator.md). journal/fault-search.md has their causes. Those
with a wrong count, reason or outcome:

| Clause | Seeds |
| --- | --- |
| `ledger_sent` | 201065 201568 201591 202108 204088 205184 205339 205388 205920 207987 |
| `ledger_delivery` | 204576 206011 206977 207987 208507 209653 209701 |
| `true_reason` | 205487 209653 |
| `one_outcome` | 206141 |
