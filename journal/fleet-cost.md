# What a fleet's logins, rest and faults cost

## Problem

With the [back-off](fleet-overload.md), 6,000 sessions on 40 gateways kept their targets on one machine, and 30,000 saturated it before the
last login. That machine runs all gateways and 60,000 ends, so it has about 1 ms of CPU time for each session and second.

## Where the time goes

Profiles of 4,500 sessions on six gateways and six Xeon cores, after the first three changes below.

| Phase | CPU time | Largest parts |
| --- | --- | --- |
| Rest | 0.18 ms/s on the gateways and 0.13 on the ends | The kernel's sends and receives, 36% of a worker. The ledger's mirror takes 11% of the total, and the scan for the load 5%. |
| A login | About 14 ms, measured before them on a busy host | OpenSSL's four handshakes 35%; our own key derivation 7% |
| A restart | 7 ms for each session | OpenSSL 36%; PostgreSQL 7% |

The limit at rest is set by promise 5. Each end must hear its primary, and be heard, every 470 ms, which is 8.5 datagrams a second. A
session's ends and gateways sent about 17.3 packets by count, and now send a measured 14.6, of which 3.9 are TCP keepalives that wake no thread. The profile is flat, so the changes remove events.

## Changes

| Change | Gain by itself |
| --- | --- |
| A standby of over 200 sessions asks for fewer heartbeats, down to one in 3 s | 4 datagrams a second become 1.3 |
| On a gateway of over 500 sessions, an end at rest updates only with its heartbeats | About 2 timers a second for each end, by count. Not timed alone. |
| HMAC copies a prepared context, in place of OpenSSL's look-up by name | It was 0.25 ms of a connection. Not timed alone. |
| After losing both gateways, an end waits 250 ms at the first that answers | 3 of 15 die under 3,000 simulated sessions: 785 handshakes to resume become 236 |
| A session keeps a working standby for 14 to 44 s, even a degraded one | The same case: 2,746 handshakes for standbys become 2,246. The ranking had changed again when the leases ended. A 2 s degradation costs none. |
| Over 500 sessions, standbys are replaced within 1.5 to 9.5 s, not 3 | The peak was 0.43 dials a second for each session. Not measured alone. |
| A session that leaves a crowded, degraded gateway dials one other, and none while its standby is overdue | 6,500 logins that saturate six cores: 2,950 such dials, then 705 with 7,500. One run each. |
| An overloaded loop of many ends fires its timers once the earlier input is read | See below |

**The loop.** Its lateness jumped from 0.2 to over 2 s within two seconds. A round read until no socket was ready, or 8 events for each end. In an
overload some socket always is, so no heartbeat or feedback left for a second, and the gateways' probes then added input. A round now ends at the
first datagram that arrived after its start. A real end has one session, so **this gain is the rig's.** With it, 30,000 logins first
became late at about 28,000, against 15,000 to 25,000 before, on hosts that differed.

## Results

`fleet_faults.py` with 12,000 sessions on 40 gateways, alternately on a dedicated 32-core EPYC VM. The commits differ in more than these changes.

| Figure | Before, acbcf550 | After, 9cc4dbc2 |
| --- | --- | --- |
| Silent deaths: last resume, s | 6.7; 9.3; 8.5 | 1.59; 1.69; 1.57 |
| Other sessions that moved | 95; 39; 321 | 0; 0; 0 |
| Dials a second meanwhile | 4,300 to 5,200 | 1,400 to 1,500 |
| Pause: sessions that moved | 21; 46; 5 | 90; 9; 59 |
| Gateways' cores from 5 s afterwards | 8.4; 7.7; 7.7 | **9.6; 9.2; 9.0** |
| Restart: median picture, s | 8.5; 7.5; 7.6 | 4.4; 4.2; 4.1 |
| Last picture, s; sessions over 10 s | 14.7, 12.8, 12.9; 1,707, 39, 45 | **14.3, 15.9, 13.5;** 24, 13, 8 |
| Its dials for each session | 10.8; 9.3; 8.9 | 6.8; 6.8; 6.8 |

The next section traces the pause's cost and the restart's tail. With 30,000 sessions, the logins passed in one run of three, on 20 cores on average. In the others about 1,600 were late, against 3,500 to 19,900 before.

## The restart's tail, and the pause's cost

These are single runs of 4,200 to 6,000 sessions on six shared Xeon cores, which are about as busy as 32 with 25,000.

**Two ends got out of step.** Gateways die some milliseconds apart, so one end often has one more failed dial than the other. They then found different
gateways. After 4 s each began its walk, which dials the gateway that it has dialled longest ago, and the overload's hold blocked the top-ranked one
that both would have chosen. The same walk made ends that were already at one gateway dial a second, because it ignored the time for meeting.

**The archive paid for a pause.** Each end queued a backup of its records when an echo was overdue, and handed it over when the fleet ran again.
I first took the database's load for the upload of each minute.

| Change | Gain by itself |
| --- | --- |
| After a restart, an end dials nothing for the meeting time plus four times its lateness, and then the top-ranked gateway | Resuming handshakes 12,400 and 20,600 became 8,400, which is the least. The last picture came after 4.0 s, against 12.7 and 22.7. A later run with 30% of stolen time still took 21 s. |
| In a large fleet, a backup needs another gateway's echo, and no overload | The gateways' cores from 5 s after a pause: 1.45 to 2.0 became 1.29, at a rest of 1.1 to 1.3 |
| The mirror reads only the slots that have changed | Its thread takes a third of the time at rest: 4% of a gateway's, from 11% |
| Heartbeats slow to 1 s with the fleet's lateness, and ingest probes back off after 500 ms | A starved fleet is offered 64,000 datagrams a second in place of 109,000, with a limit of 3 s. That limit missed promise 5 after a pause of 6 s. |

**The wait of four times the lateness was wrong at a larger size.** With 12,000 sessions on 40 gateways, about a quarter of the ends are out of step, and
it only delayed them. It is removed. These are three runs each of `--cases restart` on dedicated 32-core VMs; the first two rows alternated.

| Commit | Last picture, s | Sessions over 10 s | Dials |
| --- | --- | --- | --- |
| Before these changes, 98e82c0a | 12.9; 11.3; 10.4 | 4,328; 230; 89 | 6.6 to 7.0 |
| With that wait, 6d30e454 | 12.6; 12.5; 12.7 | 3,253; 2,814; 3,023 | 6.5 to 6.8 |
| Without it, 1f955e78 | 11.7; 10.9; 9.8 | 456; 534; 0 | 6.4 to 6.5 |

So at this size the meeting rule saves a few dials, and gains no clear time. The ends of the rig are still 1.4 to 2.8 s late.

The rule for backups first applied to small fleets too. Two simulated tests then broke `fair_share`, one of them by holding a slow observer at a third of its
link. The backups are only a few bytes there, so the estimator probably depends on their timing. That was not traced.

## Half of the CPU time

**A fleet of static screens collapses when its gateways get under about 80% of their CPU time.** Their whole cost is heartbeats, so they have nothing to shed.
At 100 ms of lateness all ends probe, which offers four times the datagrams of rest, and then dial. The scheduler gives each thread an equal part, so
handshakes took 62% of the time and the workers 13%. The sockets did not overflow: they held many seconds of heartbeats, which were answered in order.

| Design, with 5,000 sessions on 10 gateways that share one core or two thirds of it | Handshakes | Sessions that moved |
| --- | --- | --- |
| The budget alone, on one core; three runs | 60,000 to 66,000 | 680 to 1,670 |
| The workers' backlog counts as spent budget, so dials are refused | 33,000, and 72,000 refusals, which took 37% of the time | 560 |
| No connection is accepted while a worker is 100 ms behind | 17,000. The kernel's backlog overflowed, which clients take for an outage. | 1,420 |
| The same, with the slower heartbeats | 19,000 | 1,760 |

None recovered within 12 s, so neither was kept. The second also ran with 21,000 sessions on a dedicated 32-core VM, once in each variant:

| Variant | Pause: sessions that moved | Restart: median picture, s; dials |
| --- | --- | --- |
| The changes of the previous section | 17 | 21.6; 8.3 |
| With deferred connections | 3 | 21.4; 8.8 |
| The rig's threads of ends at nice -10 | 1,137 | 12.9; 11.3 |
| Both | 707 | 17.2; 12.6 |

All four saturated the machine for the 40 s after the restart, with the ends 3 to 6 s late, and some sessions had no picture after 30 s. A better weight for the ends only
moves the shortage to the gateways. The next design to try is a gateway that assigns longer heartbeat intervals before it is late, and discards stale heartbeats unread.

## What failed

| Attempt | Result |
| --- | --- |
| A desktop waits 1.5 to 9.5 s before it looks for a client that neither gateway hears | A pause of 520 clients cost no handshake in place of 3,120. But an independent review cut two gateways off from their clients, and 142 of 560 sessions took up to 10 s. Reverted. |
| The long delay of standbys for every client | With a second kill 2.5 s later, clients at 96 ms and 2% loss resumed after 2.05 s. It and the rare heartbeats now need a round trip of at most 50 ms. |
| Handshake threads at a lower priority | One pass and one miss against two misses, on a machine whose speed varied more than that. Dropped. |
| A standby's lateness decays by samples, not by time | No change in the case below. Dropped. |

**One simulated case became worse.** With 5,400 sessions on nine gateways that all run half of the time, 1.5% moved in place of none; a shortened
variant had 255 moves against 21. All left the one gateway whose echoes were held for 0.6 to 0.9 s by its ledger's replication window.
Sampling the standby each second while the primary alone is late did not help. The cause was not found.

## What stands in the way

- **The machine.** A saturated one gives each thread an equal part, and the rig's threads need the most. So the ends fall seconds behind, every
  frame is late, and each asks for a keyframe.
- **A late client looks like one that is cut off,** so its desktop dials. Only the gateways could tell them apart, by relaying for a client
  that arrives elsewhere. That was not built.
- **OpenSSL 3.0** takes 0.3 to 0.4 ms on each side of a handshake, whose key exchange needs about 0.1. No other TLS library was measured.
