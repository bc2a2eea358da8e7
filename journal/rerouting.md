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

## Making it the default

At first 45 of the 10,000 seeds from 131000000 broke a promise with it, against 28 without. The new failures had few causes.

| Cause | Seeds | Change |
| --- | --- | --- |
| The session returned from a standby that had died or was cut off, and no keyframe followed | 131002790, 131002870, 131007890 | A return is free of a keyframe only if the new primary has just echoed and has the client's feedback. Otherwise it is a `forced_return`. |
| Old checkpoints made a gateway that was cut from the client look recovered | 131006319, 131004781 | The desktop probes the client through the suspended gateway. |
| A cut on the client's side was dated by the update that reported the last delivery | 131009805 | It is dated by the update before. |
| The session returned to a gray gateway before its verdict | 2000131000536, 2000131004658 | After a late echo or two lost answers, the return waits for 3 s. |
| The primary validated a client's new address later than the standby | 970000000500047 | A standby refuses a reroute for 1 s after such a change. |
| The checker applied a fault that began after the session had left, gave one cut of a gray failure 2 s, or ignored a restarted desktop's keyframe | 2000131011014, 2000131009059, 131006430 | Each has a test with a passing and a failing record. |
| The checker saw no reroute on a trace without static ticks, or to a standby that died before it recorded a frame | 2000131003860, 970000000500173 | The same |

The changes were measured in groups: 33 failing seeds after the first two and the address, 27 after the rest. With the other changes of that day, it was 28, and 127 of the 20,000 from 2000131000000
against 128. Of 500 seeds each with observers and with monitors, 5 and 8 failed, with it and without.

| Wrong guess | Result |
| --- | --- |
| Report the frames of a reroute that the standby never answered as `gateway_failed` | The desktop cannot tell a dead standby from a stalled one, so that was false in two seeds. The reroute caused the loss in both. |
| Return as soon as the new primary is 45 ms late | That abandoned the keyframe that a long fault requires from it. |
| Take any late echo for a second fault | A heartbeat's echo is held on purpose, so healthy gateways waited 3 s. Only a probe's counts. |
| Require three silent probes instead of two, against a policer that passes only the standby's | It costs 15 ms, and seed 2000131004321 still reroutes. |
| The client had released the suspended gateway as unneeded, in seed 2000131011949 | It was released as failed. The likely cause is one lost heartbeat at a round trip of 550 ms. |

### Open failures

These seeds are expected to fail. Seed 2000131006728 (`resume_keyframe`, at 244 ms on a shared link) is not traced.

| Seed | What happens |
| --- | --- |
| 131001882 | The standby is cut off about 10 ms before the session returns, which no endpoint notices. No frame is lost, and no keyframe follows. |
| 131008632 | A stall hides a longer cut that began before it, so no keyframe follows. |
| 131003568 | The reason `session_moved` is true, but the session is rerouted after its last frame, so no send row shows that. |
| 131004734 | A shared link halves as two fixed encoders move. Both flows stay over its rate, and one shows no keyframe in time. |
| 2000131004321 | On a policed link, only the standby's probes arrive for 100 ms, and the session is rerouted without a fault. |
| 2000131011949 | The client closes the suspended gateway just before the return, and the picture stops for 2.6 s. |

## Real processes

[The manual](../docs/failover.md#measured-times) has the main table. The same three runs gave:

| Case | Result | Obstacle |
| --- | --- | --- |
| Light p99 | Over 200 ms in 1 of 3 deaths and 2 of 3 resets | A steady session's update is due only every 150 ms, so 195 ms is the limit without more messages at rest. |
| Storm flows | Over 550 ms in 2 of 3 deaths and 2 of 3 resets | Their frames in transit expire, and each forced keyframe supersedes the last at a smaller share. |
| `fair_share` of those flows | Broken in 2 of 3 resets. Simulated, by about a point in 2 of 6 deaths, as without rerouting. | Not traced |
| 1,000 sessions of one gateway | 160 / 227 ms, 0.2% lose a frame, and the survivors' p99 grows tenfold. Two more runs were invalid. | The rig and four gateways shared 14 cores. Simulated: 128 / 195 ms, no loss, and an unchanged p99. |
| 60 sessions: five stalls of 40 ms; a stall of all gateways; radio holds | 7, 0 and 0 reroutes; 0, 3 and 0; none | The margin is 5 ms, and the VM's CPUs waited 34 to 82 s for their host in each run of 83 s. |
| Three gateways that lack CPU time, and a stall | No reroute. 35,282, 34,251 and 36,231 lost frames, against 35,158, 33,943 and 34,059. | Two of the runs were invalid, because the rig was late. |
| Packets a second of a call-center session at rest, in and out | 109 and 120 to 122, against 108 to 109 and 121 (`benchmarks/packet_count.py`, two runs) | |

In one simulation, 1,000 sessions had a single survivor with one core. It took 486 reroutes before it noticed its lack of CPU time. All sessions lost 42,000 frames against
54,500 without rerouting, but its own froze for 1.0 s against 0.26 s, and `fair_share` broke. A cap on each worker's reroutes a second is the next thing to measure.

The PSNR of 4K text was 38 to 45 dB before a fault, in the runs in which the encoder had sharpened it by then (8 of 9, and 7 of 9 for version 0.3.0):

| Fault | Lowest PSNR, dB | Time under 30 dB, s | Version 0.3.0 |
| --- | --- | --- | --- |
| Drain | Unchanged | 0 | 11 dB; 3.8 to 4.7 s |
| Reset | 13 | 1.5 to 1.9 | 11 dB; 5.5 to 5.8 s |
| Silent death | 12 to 13 | 1.3 to 1.8 | 11 dB; 3.7 to 5.2 s |

## Resume times without rerouting

From the fault to a shown keyframe, as the worst of three runs of `scripts/benchmark faults` with real processes on 8-core EPYC VMs. `scenarios/failover.toml` has 80 sessions on four
loaded gateways with 100 Mbps uplinks, 12 of them on 4 Mbps links with 2% loss.

| Fault | Median resume, ms | Worst, ms |
| --- | --- | --- |
| Silent kill | 789 | 837 |
| Silent kill, with the slow links at 150 ms | 796 | 907 |
| Cut from clients to gateway | 936 | 1,003 |
| Cut from gateway to desktops | 796 | 862 |
| Stalls of 400 ms in every 500 | 1,123 | 1,184 |
| Stalls of 300 ms in every 1,000 | 1,573 | 1,622 |
| Stalls of 30 ms in every 100 | 1,780 | 1,825 |
| Cuts of 150 ms in every 500, on either side and in either direction | 1,141 | 1,205 |
| 10% loss on the uplink | 1,128 | 1,178 |
| 50% loss on the uplink | 1,657 | 1,710 |
| 10% loss on ingest | 1,458 | 2,211 |

| Other case | Result |
| --- | --- |
| A cut over the TCP fallback, at 4 Mbps, 2% loss and 40 ms | 1.61 s |
| Healthy gateways at 300 ms one way | No move |
| 40 designers on one of two gateways after a rolling restart | 12 Mbps each, 22 s after the other gateway returns |

## Not built

A ledger row for each activation. The client's counters are cumulative for a connection, so a return would need a new handshake, which is work that a stall
must not cause. The row names its last epoch, and counts the reroutes.
