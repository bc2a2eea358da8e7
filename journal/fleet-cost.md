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

The pause costs more after 5 s, perhaps because the standbys are replaced later. That was not traced, nor was the restart's tail.
With 30,000 sessions, the logins passed in one run of three, on 20 cores on average. In the others about 1,600 were late, against 3,500 to 19,900 before.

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
