# An independent review of the changed checks

The promises changed after 350dc1b, and the checker and many tests changed with them. This is an independent review of those
changes. The rule: whatever accepts more than both 350dc1b's checker and the promises' strict reading must go, and a replaced
test must be as strict, unless the promise itself changed.

The method was to read both checkers side by side, narrow each suspect, and check the same 419 simulated runs before and after:
every replayed seed, 120 of them from the bottleneck range, and two reported ones. The count of broken clauses went from 65 to 66.

Of 300 further bottleneck seeds, 31 failed, and each of those also failed with the checker from before this review.

## Narrowed

| Rule | Before | Now | Effect on the 419 runs |
| --- | --- | --- | --- |
| `cpu_limited` | The whole run, so a gateway with `gateway_core_count` could send nothing. The model also took the bytes of link-limited flows for the capacity of an idle gateway. | Only while the pacing rate is lowered | Three false `fair_share` verdicts gone: 2000000000110, 2000000100211, 2000000100431 |
| `link_queue_draining` | From the scenario alone, so it also covered an avoidable queue | Also 350dc1b's bound: the bytes really sent before feedback | 4023280, 31000236 and 1004002348 break `fair_share` |
| `late` after a route gets shorter | The old round trip counted for 3 s | 350dc1b's rule and test: only for a client that was paused | 31000236 breaks `true_reason`, as it did at 350dc1b |
| `show_deadline` after a route gets shorter | The whole old delay, for one old delay | Only the wait for the old route's last datagram | None |
| A `degraded` move, and `gateway_failed` | Up to 7 s after any loss, even 0.1% | Within 3 s, and loss over 2% | None |
| A `load` move | Evidence 5 s old, and any lower load at the target | 2 s, and 10% more load than the target | None |
| Shares in a gray failure | Exempt throughout, although 350dc1b judged repeated short stalls | Exempt only for loss | None |
| `picture_age` while every gateway is gray | Exempt | Judged | None |
| A hang of over 300 ms that the host caused | It excused `queue_time` and justified moves, but nothing had to resume | No exemption, and `resume_time` applies | Real runs only |

A wrong guess: removing the 3 s for `late` in both directions also broke `true_reason` in 2000000000019, 2000000000085 and
2000000000111, for 40 to 2,744 frames. A client takes a longer route for a queue at first. 350dc1b accepted those verdicts, so
that direction stays. It is wider than the strict reading.

## Validity for each session

Accepted: the late periods come only from the session's own desktop, client and relays, a gateway's lateness and `host_load` play
no part, the left-out frames have their own figures, and the 5% limit applies to each gateway, group and fault.

An inconclusive case used to make the run invalid. It now leaves exit code 0, so each rule for one became a way to pass. Three went
beyond "only while its own rig was late", and were narrowed:

- After a move that a late rig had caused, any wrong loss reason passed for 2 s more. The frame must now overlap the lateness.
- The same move excused `resume_time` and `session_start` by any amount. The lateness must now be as long as the miss.
- One late session excused a whole gateway's `gateway_rate`. Only that session's share of the late time is excused now.

The last two have no test of their own.

## Accepted

- The 75% load that justifies a move. Encoders stay under their targets, so a gateway that holds sessions back is not full.
- A download behind a 300 ms buffer exits with 0, with a picture 11.3 s old. `picture_age` covers at most 200 ms of other traffic's
  queue, and the last line names the picture's age.
- `uplink_changed`, the first picture within 5 s, and shares during a gray failure by loss. The promises do not name them, and
  350dc1b had no such case.
- The ledger's exemptions, `further_fault`, `cross_traffic`, `cut_off_at_stop` and the sum of a shared link. The promises do not
  name them, but none is wider than at 350dc1b.
- `cpu_limited` still trusts the gateway's reason for lowering its rate. The tables have no CPU time for an interval.

`light_p99_ms` is rightly infinite in `one_host_fleet.toml`: two kills cost the light groups over 1% of their frames. The
`gateways` table now has the figure for each gateway. Simulated, it is 7.01 ms on the storm's gateway. That gateway moves storm
sessions away, though, and its `offered_percent` is only 90.

## Tests

Every seed of 350dc1b is still replayed, and the checksum of the fixed seeds' scenarios is the same. No existing scenario or trace
changed. A scan of all test bodies found none without an assertion or a wait that can fail.

| Change | Verdict |
| --- | --- |
| Regression seeds of 350dc1b are listed as known failures: 4005319, 4023811 | A weakening. They passed before. |
| A new record format no longer needed a fixture | Restored, as a static assertion |
| Two rate tests were deleted with the pacing limit, but also tested the estimate | Restored |
| A failover test stopped counting moves for load | Restored: at most one for each session |
| Light p99 under bursty loss lost its limit of 10 ms | Rejected. The limit is back, and the test is a known failure at 52 ms. |
| Three rate tests were loosened for the new controller: a quiet flow's recovery (30 Mbps in 0.7 s to 20 in 9 s), an overloaded host (20 to 10 Mbps) and probe bytes (60 to 140 KB) | Rejected: no promise changed. They are regressions of the product. |
| A new test of a shared link went from 15 to 25 s after it failed | Rejected |
| The scripted encoder's smallest keyframe is 3 KB, not 20 | Accepted: it follows a measurement of x264, which this review did not repeat. It makes slow links easier than in 350dc1b's figures. |
| Stalls of 300 ms come every 2.1 s, not every 1 s | Accepted: the old workload is now a gray failure, and runs as a second test |
| A client's first connection may take a standing queue for propagation delay | Accepted for the unit test, because promise 2 changed. `show_deadline` still fails it. |
| Runs that never show a frame now expect `picture_age` | Accepted: a new clause |
| Idle paths in two transport tests now carry light frames | Accepted: a static screen must send no probes |
| Light flows get half the parity | Accepted for the unit test: a new bound on their overhead replaces it |
| Halved keyframe budgets are provoked by client pauses, not by a tunnel | Accepted: the same assertion, and tunnelled resumes have their own test |
| Tests of the pacing limiter, the service meter and the repayment cap | Accepted: deleted with their code |
| The search's CPU limit for a seed is 120 s, not 60 | Accepted: it detects endless loops, and judges no promise |
| Catch-up, slot layouts, policy expiry, TLS records, name resolution, smooth seconds | Accepted: as strict or stricter |
