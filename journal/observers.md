# An observer is a session of its own

## Problem

A second client replaced the first. A supervisor, a recorder and a trainer need the same picture without costing the user anything.

## Options

Only the first was built.

| Option | For | Against |
| --- | --- | --- |
| A second session from the desktop, with the same encoded frames | Rate control, repair, failover, the ledger and the checker apply unchanged. Each observer has its own keys, so the desktop enforces its permissions. | The desktop sends each frame once more for each observer. |
| The gateway copies the user's frames | No further ingest | All ends would share a key and a gateway, and a revoked observer would keep that key. |
| A second encoder | A slow observer gets a smooth picture | Every application would need one for each observer. |

A gateway learns of an observer from its token, and invites the desktop with a token for the new session. So the broker makes
one call, and need not reach the desktop.

## Keyframes

They are the only coupling. An observer's flow declares that its encoder ignores targets, so the gateway sheds frames and asks for a
keyframe. The desktop merges these requests to one every 2 s.

That interval alone would break the 2 s of promise 5 for an observer that fails over just after a keyframe. So a move that a gateway caused gets one
exempt keyframe, and requests wait up to 300 ms for the other flows of the same failover. A move that an observer's own link or client can cause gets none.

The budget is a compromise. The user's budget would never cross a slow observer's link, and that observer's budget blurs the
user's screen. It is therefore the observer's, with a floor of 12,000 bytes that the application can raise.

Simulated for 20 s, 4 users on 50 Mbps with one observer each:

| Trace | Observer's link | Keyframes for each user | Median size, KB | User's fps | Observer's fps |
| --- | --- | --- | --- | --- | --- |
| `office` | 50 Mbps | 1.25 | 300 | 60 | 59.2 |
| `office` | 5 Mbps, TCP | 9.25 | 44 | 60 | 34.0 |
| `office` | 2 Mbps | 10.25 | 19 | 60 | 15.2 |
| `video` | 4 Mbps | 10.25 | 37 | 60 | 2.9 |
| `video` | 1 Mbps, 100 ms, 5% loss | 10 | 12 | 60 | 0.5 |

With 4 observers each, on such a link, in a crash loop or frozen, the users keep their rate target of 25.00 Mbps and all 2,884 frames
(`SimulatedObserverTest`).

## What the fault search found

- The desktop dropped an ended observer's flow at once. The closing client then caused another invitation, and a second join.
- If a desktop and an observer both restarted, the frames between were `no_gateway` and not `desktop_restarted`.

12 of the 2,000 seeds from 970,000,000,010,000 fail, against 7 of 2,000 without observers from 1,000,000,000. Eight break `pacing_rate`. Four of
those were examined: each follows a fall in the user's link, and two fail without their observers too. Three failures are particular to observers:

| Seed | Cause |
| --- | --- |
| 970,000,000,011,687 | An observer joins while 3 of 4 gateways are down. Its flow does not inherit the user's knowledge of them, and takes 2.9 s. |
| 970,000,000,010,095 | A tunnelled observer loses a forced keyframe as `keyframe_too_large`, although its link could carry it. |
| 970,000,000,011,911 | An observer on a link slower than the stream loses a granted keyframe, and waits a second interval. |

The checker first exempted the 2 s after every grant. Those intervals joined, so it missed the last seed, and would have passed a picture that never returned.

## The floor

The simulator charges the desktops no CPU time. With real processes on 3 cores, the observers raise the agents' median delay from 0.3 to 0.7 ms.

Earlier real runs on the same VM, while other work filled its cores, said little. With 30 agents, the p99 was 12 to 17 ms without observers and 5 to 32 ms with
them. One run without them broke promise 3, and one with them was invalid for a late rig. With 50 agents, one pair gave 5.6 and 23 ms.

## A vanished owner of the input

The user's input was discarded until the observer's 3 s of absence, or the input stream's 5 s timeout. A timer on the last contact cannot be short: on a static screen, heartbeats and updates are each 500 ms apart,
and a failover would take the input from a trainer that is present. So the desktop acts on evidence from a gateway that answers: an update that reports 750 ms of the observer's silence beyond its round trip, or 750 ms without the
observer on any epoch. On the virtual clock, the user has the input within 1 s in all 22 cases of a killed or silent trainer, with a moving or a static screen, and a trainer keeps it across a gateway's silent death.
