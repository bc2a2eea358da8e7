# An epoch that keeps the decoder's references

## Problem

A silent death froze a light session for 700 to 870 ms, nearly all of it detection. Detection could not be faster, because a move cost a keyframe
and a new standby, and promise 5 forbids one for a stall of 300 ms. Even a drain forced a keyframe of 60 ms at the rate target.

## Design

Make the change of gateway so cheap that a wrong guess costs little. One mechanism serves drains, balancing, resets, deaths, stalls and cuts:

- The desktop keeps the sealed frames that the client has not confirmed. The new primary gets them from the old one's first unsent index.
- The new primary assumes that every earlier frame was decoded. The client's status refutes that within a round trip.
- The client judges the frames that two gateways may have had. The new primary reports its discards of them as `session_moved`.
- The client says which monitors lack a keyframe since the change, so a late or lost one is repeated.

A first prototype had a dozen tuned constants. Three rules replace them: act when an expected update is later than the stall that promise 5 tolerates;
ask the standby and the client during that margin, so that their answers cost no time; and decide between return and move by the verdicts that exist anyway.

## What each change gained

Simulated, one seed each, with `benchmarks/rerouting.py`. Freezes are the median and the worst of the light sessions.

| Change | Before | After |
| --- | --- | --- |
| Reroute 45 ms after the heartbeat's echo is due | 821 / 865 ms | 172 / 222 ms |
| Expect the update when the gateway really sends it: 160 ms after its last one, or with a frame up to 20 ms earlier | 172 / 222 ms | 145 / 195 ms |
| With the last row, the client copies input and audio to the standby that has probed it | Gap of 230 ms | 182 ms |
| Probe the client through the standby when its feedback is overdue, at round trips of 20, 50 and 100 ms | 757, 840 and 890 ms at worst | 110, 154 and 209 ms |
| A drain continues the chain | A keyframe for each monitor, gaps up to 43 ms | None, 19 ms |

The limit is the update interval of a steady light session, 150 ms, plus the margin. A shorter interval costs messages at rest.

## Wrong guesses

| Attempt | Result |
| --- | --- |
| In a planned move, the old primary finishes its whole queue | Both gateways sent at the rate of the link. The new one took that for congestion, halved its rate and broke `fair_share`. |
| The same, and the new one waits for that backlog | The estimate was stale by a queue's length: 4 of 800 seeds. Now the old one finishes only its started frame, and reports it in an update that the desktop asks for. |
| Feedback is overdue 45 ms after the round trip | A light flow's lazy feedback takes 55 ms. Sessions probed at rest, and had spent their probes when the cut came. The tail loss timer must have expired too. |
| Convert a waiting frame's capture time to the new gateway's clock | The new connection's uncertainty made frames `late` at 225 ms. A frame keeps the age that its own connection measured. |
| Report a dependent of a resent frame as `gateway_failed` | It had reached only the healthy gateway, which broke `true_reason` in 9 of 1,000 seeds. |
| Grant the later keyframe when the client reports that it lacks one | That round trip broke the 3 s of a gray failure at 240 ms. |
| Give a repeated keyframe the full budget | Behind a standing queue each was late, for 4.4 s. The second has at most 80 KB, and halves. |
| Stay away from a degraded gateway | When all hosts were slow, sessions stayed on one that was as bad. They now watch the new one for 3.5 s. |
| Trust the lateness of the update | One lost message delays all later ones, so 1% of loss on ingest rerouted 6 of 10 sessions. The primary must now also acknowledge none of three probes. |
| Forget a reservation for a reroute | It took the standby's last slot, and the desktop then saw a full gateway. |
| Two more bytes in each ledger record | They cross the uplink in checkpoints, and changed the timing of every simulation. The counts share the byte of `is_observer`. |

## The checker

A resent frame made a session look attached to its new gateway from that frame's capture, up to 200 ms before the gateway could serve it, and `fair_share`
counted that time. A send row now says whether its frame was resent, and such rows begin no attachment.

## Why it is off

With `reroutes_on_silence`, 45 of the 10,000 seeds from 131000000 break a promise, against 28 before this design. The first 1,500 had shown 1 against 2.
Nearly all new failures contain a reroute. By clause, they are 10 of `resume_keyframe` (no keyframe follows the reroute or the return), 7 of `failover_cause`
(most beside a restart of an end) and 5 of `true_reason`. They are not traced. Seed 131004734 is the worst: a session never resumes after a kill.
In seed 400095 a session is rerouted after its last frame, so no send row shows the move to the checker.

With it off, five of 30,000 seeds break `resume_keyframe`. In 2000131009059 and 2000131011014 the clause applies 2 s to a cut of a gray failure, and in
131006430 it ignores the keyframe of a restarted desktop. 2000131013531 and 2000131013561 had failed other clauses before.

## Not built

A ledger row for each activation. The client's counters are cumulative for a connection, so a return would need a new handshake, which is work that a stall
must not cause. The row names its last epoch, and counts the reroutes.
