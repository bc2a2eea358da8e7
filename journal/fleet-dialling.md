# A fleet that does not overload itself

## Problem

With real processes, 600 sessions on 15 gateways did not recover from a restart of the fleet, and a full fleet at rest cost 179
connections for each session in 40 s. An end learned that a gateway was full or dead only by a handshake. It dialled up to 16
at once, repeated slow dials, and never backed off beyond 1 s.

The simulator showed none of it: it recorded no dials, a paused gateway ignored a SYN that a kernel answers, and a connection cost
150 µs. It now charges 300 µs on each side for a key exchange, and 40 µs for a refusal.

## Results

`benchmarks/fleet_simulations.py --gateway-count 24 --session-count 480`, with three zones. Dials are the mean for each session, both
ends and every result included. "Before" is the earlier design in the same simulator.

| Case | Before | After | Target |
| --- | --- | --- | --- |
| Logins from one seed: dials | 5.93 | 5.94 | 6 |
| 4 of 24 die silently: last picture; other moves | 1.23 s; 0 | 1.46 s; 0 | 2 s; 0 |
| All are down for 2 s: dials; last picture | 245; 4.1 s | 8.02; 3.4 s | 8; 10 s |
| A zone dies, and 48 have no slot: dials; last resume | 44.8; 1.06 s | 9.2; 0.87 s | 2 s |
| Of those 48, not told within 5 s; last picture after the return | 47; 2.0 s | 0; 1.8 s | 0; 15 s |
| A full fleet at rest: dials a minute | 264 | 0 | 1 |
| All pause for 3 s: dials; moves | 34.9; 0 | 15.3; 0 | No wave |
| All run half of the time for 20 s: dials; moves | 16.0; 0 | 4.9; 0 | No wave |
| Three zone losses in turn: largest deviation after 5 minutes; lost frames | No balancing | 20%; 0 | 20%; 0 |

Both columns also charged a worker 500 µs for each connection. That was dropped: it was an estimate of work on other threads, and it
delayed the logins of a CPU test by 0.2 s.

## Decisions

**A session learns its top 16 gateways, not the fleet.** The plan was a list with zones and loads, sent as deltas. But a load changes
with every login, and 120,000 connections would hear each change. An end needs loads only when its own gateways have no room, so it
asks then. A change of membership reaches 16 in N of the connections, and no delta format is needed.

**The gateway rations referrals.** An end cannot know how many others wait, so any rule at the end either sends 3,000 sessions to one
free slot or makes a lone session wait. A token bucket at three referrals a second for each free slot needs no count of the waiting.
A standby takes no slot, so rationing would not bound how many gather at one gateway. It is therefore limited to the top four.

**A restart and a loss of many gateways look alike.** If 8 of 40 die, the unluckiest of 30,000 sessions needs five new dials within
2 s. After a restart of all 40, the target leaves two failed dials for each end. Only the kind of failure separates them: silent
hosts get the burst of six, and two resets with no answer get one dial at a time. The price is that a session whose top four gateways
are all killed with resets resumes after 3 s. With zones, a loss of one zone never does that.

**The two ends dial in step.** The interval's jitter comes from the session id, so after a restart both try the same gateway at the
same time, and meet at the first that answers. With independent jitter each would succeed at another gateway, and need one more dial.

**The interval does not grow while no host accepts a dial.** Such a dial costs no gateway anything, and promise 5 counts from the
fleet's return. It doubles only while dials reach a running fleet.

**Fleets of up to four gateways have only the total budget.** Any one of them may be the only one to return. They were first exempt
altogether, and on 12 VMs whose network lost 10%, 2,400 sessions on 4 gateways then dialled 2.5 times a second each, nearly all repetitions.

**Probes slow down on a busy gateway.** The budget alone met every target with 20 sessions on each gateway, and collapsed with 750. After a
zone loss, the survivors were 60 ms late, so all 4,000 connections of each probed every 50 ms, which kept them late. Sessions then took them for
silent and searched. With 170 ms on such gateways, the same density recovers. A client still probes every 50 ms after a prompt echo, because three
probes would make 2% loss look like a failure.

| 750 sessions and 2 cores for each gateway | Budget alone, 9 gateways | With slower probes, 6 gateways |
| --- | --- | --- |
| Zone loss: dials | 26 in 10 s, and still rising when stopped | 8.9; all 500 without a slot are told in 5 s |
| Restart: dials; last picture | 8.8; 4.5 s | 9.4; 3.4 s |

**Balancing by count goes in steps of 5% of the mean.** Moves stop at 1.1 times the mean. If each of 27 sources stopped exactly there,
13 restarted gateways would stay 21% under it. A step that starts above the threshold ends at 1.075 on average, which leaves 16%.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Back-off counted from the old connection's dial | After a reset, a desktop dialled the dead primary at once: 8.57 dials in a restart | A reset gateway waits one interval while another answers: 8.0 |
| The budget alone, in a pause of the fleet | 18.3 dials, because the budget refills while the first ones wait | No dial while five wait in gateways |
| "Small" judged by the newest list | After a pause the leases have expired, the list is short, and the budget was off | Former members count too |
| Referred dials paid from the end's budget | After a restart of a nearly full fleet, 8 of 300 seeds missed the 2 s | The gateway's ration pays for them |
| Skipping reset gateways for a fixed time | An end that had held all five gateways dialled none for 3.6 s | It takes the one that was reset longest ago |
| A destination judges its stalls from its start | A gateway without sessions sleeps and sees no stall, so slow hosts moved sessions to it in 21 of 300 seeds | It counts from its first session: 0 of 300 |
| The same, only if several peers are degraded | Still 12 of 300: stalled gateways spread their loads late | Dropped the condition |
| An excess that must last without a gap | A reservation counts twice for a moment, which restarted the 80 s | It decays as fast as it grows |
| Balancing after 40 s | It moved the sessions that one-minute scenarios pin to a gateway | 80 s, and steps twice as often |

## The seeds

The budget without the probe changes failed 23 of 10,000 ordinary and 123 of 20,000 difficult seeds, against 17 and 123 at 779f3ced. The seven new
ordinary ones break `fair_share` or `pacing_rate`. Four fail with `vuora/3` alone, and with 12 other values of `seed` each, they fail 13 of 84 runs,
against 12 at 779f3ced. The final design fails 3 of 500 unseen seeds of large fleets.

## What it left

Real processes that shared saturated cores still collapsed, and sessions moved between equally bad gateways. [The next design](fleet-overload.md) has the causes.
At 750 sessions for each gateway, a simulated restart cost 9.4 dials, because one end waits for a handshake while the other dials on.
