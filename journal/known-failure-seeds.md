# Known failures of the fault search

Forty tests of 350dc1b passed only while their seed broke a promise. Those seeds are now ordinary regression seeds. One
that still fails is listed with its clauses in `tests/fixtures/fault-seeds/known_failures.txt`, and is expected to fail.
It fails the test if it breaks another clause, or none.

With the changed promises and the same product, 26 of the 40 still failed, and one other regression seed began to. Four of
the five `pacing_rate` seeds pass because a recorded rate over 1.25 times the capacity put no such burst on the wire. Ten
`fair_share` seeds pass under the new floor and outage rules, which were not tried separately.

This is the triage of all replayed seeds, with 60 of the bottleneck range, after the client began to leave the propagation
delay out of a frame's age, and before the new rate controller and scheduler. The causes are from the checker's messages.
Only one seed was traced further, because the code at fault was being replaced.

| Clause | Seeds | What fails |
| --- | --- | --- |
| `fair_share` | 19 | The rate controller. Mostly, an encoder that ignores targets gets 10 to 34% less than its link in the first 2 s. |
| `fair_share` | 8 | The scheduler. A flow that the uplink limits is 10 to 16% from its share. |
| `show_deadline` | 10 | The client shows a frame that is over 250 ms old beyond the propagation delay. |
| `pacing_rate`, `link_rate` | 9 | The rate controller exceeds a link of the bottleneck range. |
| `picture_age`, `screen_refresh` | 9 | No current picture on a link of the bottleneck range. |
| `resume_time` | 3 | Two of the bottleneck range. In seed 1022003145, the checker let a start that had waited for a drain end a later kill, which is fixed. |

With the new rate controller and scheduler, about 50 replayed seeds fail, including regressions. Most of the
new ones miss `fair_share` by under two points, with an encoder that ignores targets; seed 273 gets 44% less than its share.
The others are bursts of 5.5 to 8.9 ms, and one case of `link_rate` and two of `true_reason`.
