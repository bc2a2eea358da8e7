# An end that sees an overload does less

## Problem

With the [dial budget](fleet-dialling.md), a fleet that used a fifth of a machine at rest still collapsed for good after a pause of 3 s.
`benchmarks/fleet_faults` now prints packets and dials by result, which showed where the load came from. 9,000 static sessions on 12 gateways
and 32 cores, one run:

| Phase | Gateways' cores | Ends' cores | Dials a second | Ends' packets a second |
| --- | --- | --- | --- | --- |
| At rest | 2.9 | 3.1 | 0 | 80,000 |
| The pause's first two seconds | 0 | 24 | 53,000 | 570,000 |
| 5 to 11 s after it | 19 | 12 | 13,000 | 310,000 |

1,776 sessions moved, and no picture returned. Each rule took a late answer for a missing one, and answered it with more work.

## What kept it overloaded

Each row was found only after the ones above it were fixed. The runs had 3,600 to 6,750 sessions on 9 gateways and 8 cores of a machine whose
speed varied by a factor of four, so the rows give causes, and not the gain of each change.

| Cause | Evidence | Change |
| --- | --- | --- |
| Two silent gateways started four dials at once, and then more | 12 dials for each session in 2 s | One at a time. A host that accepts a dial while its gateway is silent shows a stall: 4 dials |
| Timeouts were fixed, so late gateways were probed and left | 7 times the packets of rest | Lateness that two gateways share extends every timeout |
| A starved worker thread spun for 8 ms to test its core, each 250 ms | 17% of all samples were `clock_gettime` | One probe for each gateway, with back-off to 4 s |
| The loop of many ends gave input 50 ms and timers 0.25 ms | Clients sent 1,000 datagrams a second in place of 22,000, so their desktops searched | Rounds: every socket, then every due timer |
| A login repeated its dial each 600 ms for ever, and the gateway held stale dials until they were abandoned | 113,000 abandoned logins and 124,000 evictions | Back-off to 3 s. Only resuming dials are held |
| A late client lost each keyframe as `late`, which asked for another | A keyframe each 1.2 s on a static screen | Grants are eight times the lateness apart |
| The state flickered, and each gap released four dials | 6 to 8 connections for each end | An exit delay of up to 4 s, different for each session |
| Datagram ingest probed 25 ms after each message | 5 to 6 probes a second for each session | Its timeout follows the lateness |
| Loss notices, signed checkpoints and referral requests repeated on short timers | 2, 2 and 0.7 a second for each session | They wait for the tolerance too |

## On many hosts

The first [full-size run](../docs/benchmarks.md) had all but the last two rows. It still made 43 dials for each session, because most echoes
were 25 to 100 ms late, under the threshold. Two things had no bound:

- A session on a degraded gateway asked for referrals, and those dials were exempt from the budget. One made 45 in 25 s. Now every handshake
  of a session whose primary answers is charged.
- 48 of 120 gateways were evacuated for stolen time within 10 s, which overloaded the rest. Sessions then moved between equally bad ones.

The first answer kept sessions without a stall of 100 ms on their gateway once a tenth of the fleet was degraded, and limited every session to two
such moves in 40 s. 3,000 sessions then made 14 dials each in place of 40, and 230 `client_report` moves in place of 1,900, in single runs on two
different clusters. But an independent review broke promise 5 with both rules in a calm fleet: three cuts in turn took 3.1 s, and a fourth stalling
gateway kept its sessions beside five idle ones. The fault search's seeds draw no such case. The cap is gone, because the promise has sessions leave whenever a healthy gateway
has room. The limit on moves now needs two gateways that are 25 ms late together.

## 6,000 sessions on 40 gateways

A dedicated 32-core EPYC VM ran both commits alternately, with `--session-count 6000 --login-duration-s 15 --cases login silent pause restart`. The
commits differ in more than the back-off. The earlier script does not wait for rest, so its restart began in the collapse that the pause had left.
The host took 148 s from the first run before, and under 3 s from each other.

| Figure | Before, 413a192c | After, 26b73797 |
| --- | --- | --- |
| Silent deaths: last resume, s | Over 10; 1.71; 1.38 | 1.86; 1.74; 1.77 |
| Pause: sessions that moved | 783; 425; 462 | 1; 2; 0 |
| Gateways' cores from 5 s afterwards | 19.2; 19.1; 19.2 | 6.0; 6.1; 5.6 |
| Restart: last picture, s | 24.5; 28.9; 27.4 | 6.5; 7.3; 7.3 |
| Its dials for each session | 19.0; 24.6; 23.9 | 8.6; 8.8; 9.0 |

## 30,000 sessions on one machine

`fleet_faults.py` with its defaults on a dedicated 32-core EPYC VM, alternately. "After" is cffb51ad, which also has datagram ingest, link-time
optimization and the rules for CPU shortage. The host took a tenth of the time in the first pair.

| Figure | Before, 413a192c | After |
| --- | --- | --- |
| Logins that took over 2 s | 17,525; 8,219; 9,729 | 19,903; 3,498; 6,841 |
| The 99th percentile, s | Never, in all | Never; 12.3; 10.6 |
| Dials for each session | 19.9; 17.6; 18.0 | 8.0; 7.0; 6.6 |
| Cores over the 75 s, in the two quiet pairs: gateways; ends; idle | 16; 8; 6 | 14; 10; 7 |
| After 8 silent deaths, of about 5,960 sessions: moved; over 2 s | Not reached | Not reached; 3,201 and 5,544; 3,393 and 5,725 |

The machine is the limit: it saturates before the last login, and the ends' threads then run 3 to 6 s late. The fleet no longer collapses for good after the logins, but
the silent deaths kept every core busy, and it still made 300 dials a second after 40 s of waiting for rest. A session's ends then sent about 13 packets
a second, over half of them TCP, where 8 to 9 were typical at rest on the Xeon. That, and the 3 ms of CPU time that a connection took there, stand in the way.

## Wrong guesses

| Attempt | Result |
| --- | --- |
| Dials at four times the lateness | At 250 ms that permits 60,000 a second in a fleet that can take 10,000. An end that reaches a gateway must not dial at all. |
| Take the lateness of any other gateway (not built) | One flapping standby would delay a failover. It must be the second highest. |
| Count the first echo of a client | It has waited for the path's validation, so every distant client looked overloaded. |
| A tolerance for any lateness | Calm runs changed their timing, which flipped seven replayed seeds. It starts at 50 ms. |
| Keep the last lateness until the next echo | After a flapping link was cut, the ends held their dials and resumed after 6.4 s. Silence ends the overload. |
| A client reports its path's lateness too | A longer route deferred keyframes, and four difficult seeds froze for over 2 s. It reports only the hosts' part. |
| Update an end at rest each 500 ms | It hid pauses of 590 ms. With 250 ms it still wakes 60% less often than with 100. |
| Measure own lateness by the next heartbeat's time | A frame carries the heartbeat without an update, so ends looked late, and two gray failures were missed. |
| Keep unneeded connections for 10 s in an overload | The primary was then dialled again in each stall of the fleet. |
| After a restart, wait two handshake durations for the other end | One lost SYN made that 2 s. |
