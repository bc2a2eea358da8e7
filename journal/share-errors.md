# The remaining errors of the one-second share

## Problem

`fair_share` broke on 59 of seeds 700,000 to 724,999, in the 520-session soak and in the fleet run. Of 73 failing seeds, the
uplink limited the flow in only about 11. The rest were the capacity estimate's; see [capacity-estimator.md](capacity-estimator.md).

Only 0.5% of the search's seeds have a flow that the uplink limits for a second. So I also drew two denser sets, which are not
committed: 800 *small* gateways (2 to 9 sessions, shares of 4 to 12 Mbps, with stalls or a storm) and the *variations* of
[overloaded-flows.md](overloaded-flows.md). All figures are simulated unless marked.

## Changes to the product

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A fixed encoder whose keyframe did not fit its share got one grant a second. | It is granted whenever its queue is about to empty, at first only if the keyframe fitted its path. | A gateway of the fleet: -65% to 8.5%, with the third change. |
| The first keyframe of a storm was shed before the mean rate showed the overload. | It is sent as excess, while a grant is requested. | Small storms that fail: 14 to 10. |
| Among bursty flows, the max-min level of the mean demands was 6 to 12 Mbps while a backlog got about 3. | The slope of virtual time limits the level. | 78 sessions on 100 Mbps: smooth seconds 76% to 85%, expired frames 88 to 11, shown payload 65% to 61%. No gain in share error. |
| After a stall, adaptive encoders cut at once, but the debt split followed a 250 ms mean. | It follows their last 50 ms, and the loan is half a lookahead. | A storm at 18% of the uplink: 11.1% to 7.2%. Designers' p99.9 is 122 ms, from about 105. Small stalls that fail: 24 to 15. |
| All of the 3.5% headroom went to the few backlogged flows. | Repayment is at most 4% of their shares. | Small stalls that fail: 28 to 26, at 5%. At 6%, two of three real kills of a full gateway had a window at +10%. At 4%, three shorter ones on another host had at most 5.9%, and the storm at 18% has 8.1%. |

The first change has a cost. Such a flow now spends its share on keyframes that mostly expire, where other flows used it before.
The initial design grants once a second there, but the promise owes the share whatever is shed, and the promise is fixed.

## Changes to the checker

| Fault | Change |
| --- | --- |
| The ideal server ignored traffic to resuming flows. A flow with 57% of its ideal service read +42%. | It queues that traffic, and its own service is never over the share. |
| Stall time was taken out at the window's mean share. A flow that matched the ideal server whenever the gateway ran read -12%. | It is taken out with its own share. |
| After a fall of the capacity, promise 2 can require a pause that the floor forbade. | Such a window is exempt, and counted. Bytes that overflow the link's queue are no longer service. |

My first form of the last change counted bytes when they left the link's queue. It passed 26 of the 73 seeds, and the review
rejected it: most of those queues were avoidable, or short enough to drain without a pause.

## Without gain

| Attempt | Result |
| --- | --- |
| An exact fluid clock in the gateway, which guarantees overloaded flows their service at all times | Failures in 400 small gateways: 16 to 21. I had blamed the light flows' lookahead, and the checker's stall rule was the larger cause. |
| No lookahead for overloaded flows | Failures in 800: 33 to 32. |
| Forgiving a flow's lead when its share falls | In 400: 14 to 12. `storm.toml`'s error rose from 2.5% to 3.0%. |
| No idle credit; a lookahead of 12 ms | In 800: 36 to 30; to 27. Light p99 of the variations rose from 3.3 to 5.4 ms; to 5.1 ms. |
| Three lookaheads of credit while shedding | No change in 400 small gateways or 100 variations. |
| Holding 1.5 lookaheads of uncontended service against a flow | Real `full_gateway.toml` with six storms: +5.5% and +5.3% became -5.3% and -5.8%. |
| Not cutting rate targets for a queue that is debt | The storm at 18%: 10.4%. |

I had guessed that the 6 to 8.6% of real `full_gateway.toml` runs came from its seven workers. The worst window was always the
storm's first: the flows whose keyframes arrive first have the uplink to themselves for some milliseconds.

## The fleet's errors

One fleet run gave a storm flow 1.9 of 9.1 Mbps, which is one attempt at a keyframe each second. I had blamed the keyframe's
size alone, but the simulator needed jitter too. So I drew a third set, *unfit*: fixed 300 KB keyframes at shares of 4 to
15 Mbps, with up to 8 ms of jitter and short pauses.

Another run gave the storm's flows 20% too much after a stall. The suspicion was a frozen host of light sessions, for which `check`
would have needed a wider excuse. But one host carries about 55 Mbps of a gateway, and 140 were missing. A simulation of that
gateway, with 2 ms of jitter and pauses of 3 to 20 ms, showed the same surplus with no rig at all. `check` is unchanged.

| Cause | Change | Gain |
| --- | --- | --- |
| Under jitter, the estimate of an uplink-limited flow fell to its share, so its keyframe seemed not to fit the path. | Its grants ignore the estimate. | Unfit runs over 50% off: 7 to 2 of 100, with the next change. |
| An unsolicited keyframe was shed while the forecast expected an answer. | It always stays, as excess. | Not measured alone. |
| A flow that became overloaded kept waiting for its ticket. | It stops waiting. | Those two: 103% and 61% to under 10%, measured with the first attempt below. |
| The lookahead followed a steep fall of the share late. | It follows twice the service rate too. | Unfit runs that fail: 21 to 17 of 160. |
| Keyframes over 150 ms apart were no storm, so grants replaced them. | The limit is the deadline. | Two seeds, one from -30%. No gain in the sets, and 0.7% less shown payload in the unfit one. |
| Demands left out probes, so the debt split guaranteed far more than the share. | They count. | Three simulations of that gateway: +27, +41 and +70% to -17, -18 and -16%. |
| Service comes in bunches between the light flows' bursts, and a flow paced at three times its share lost part of each (-14% in a fleet run). | It keeps its credit while its path holds it. | Beside 100 aligned sessions, on links of 16 and 24 Mbps: -25% to -10%, and -9% to -5%. |
| A stale keyframe was finished although a fresh one needed a lower rate. | The fresh one replaces it. | Shown rate of a storm at shares of 11 and 12 Mbps: 4.6 and 7.0 to 7.7 and 10.0 Mbps. |
| A keyframe lost its lookahead when it was 10 ms behind. | At 25 ms. | Then 8.8 and 9.7 Mbps. |
| The limit on repayment counted any flow in the middle of a frame, and applied without overload. | It follows the demands. | Seed 700888: +11% to -8%. A tenth of `stall.toml`: repayment in 0.52 to 0.77 s, from 0.60 to 1.17 s. |

Naming `keyframe_too_large` from the estimate alone broke `true_reason` in five of seven unfit runs with jitter. An uplink-limited
flow therefore gets that reason only on a path without jitter.

| Attempt, not kept | Result |
| --- | --- |
| No lookahead for an unresponsive, overloaded flow | Mean error of the weighted variations: 6.4% to 6.2%, with as many failures. |
| Three lookaheads of credit while shedding | Their failures: 18 to 15. It would add to the surplus of real runs, which is near the limit. |
| Limiting an overloaded flow's lead at every turn | 18 to 53. |
| Turns of 10 ms at the share; less credit for a ready flow; never shedding a delta from a short queue | No change. |
| Requesting recovery only while the queue's delay grows | No change. |
| An overdue guarantee overtakes light frames; the service meter follows the guarantee | At most 1.3 points in six runs of a quarter of the fleet's gateway. |
| In `check`, a keyframe supersedes all but 50 ms of the ideal server's queue | Five variations went from 10 to 13% to under 8%, but two seeds then had no judged window. That is a weaker check. |

## Open

With all changes, also those to the estimator and the turn size, `fair_share` breaks in 5 of 100 variations, from 10, and in 7 of
100 unfit runs, from 21. The worst unfit run is 22% off, from 103%.

- The worst variation went from 17% to 37%. At 17%, a flow of weight 20 paused for 40 ms at its start, and the small flows took its
  part. I did not examine the rise.
- A keyframe replaces a flow's backlog, and its encoder then offers little for 100 to 350 ms. The ideal server still sends the
  backlog. The flow reads low although it sends all that is offered, or those that took its time read high. `check` is stricter
  here than the promise's "throughout the window". Most of the failing variations examined are this.
- A flow that led by 4 to 8% at a window's start, and then meets a stall, which costs another 4 to 5%. The lead comes from the
  lookahead, which buys the light flows' delay.
- A 40 ms stall at a moment when the share is twice its mean. Where light flows use most of the uplink, the share varies that
  much, and three of three simulations read -11%.
- A share that swings between 2 and 11 Mbps, with 78 sessions on 100 Mbps: 16%.
- The soak's load with `fixed_rate` on links of 8 Mbps, about its share, read -10.2% in a simulated minute. The committed load, on
  fast links, read -8.9%. Both were before the change to held flows' credit, and the second is now 3.6%.

## The first second of a storm, with real processes

After [whole frames](whole-frames.md), real `full_gateway.toml` runs had share errors of 8 to 14%, against 4 to 8% at 779f3ced, and half of them broke
`fair_share` in the window from 3.00 s. The simulator showed 5.5%. It reproduces the fault when one simulated core takes 18 ms to read 120 keyframes.

The first keyframes to arrive have the uplink to themselves, and gain up to 260 KB. Only those flows have a `LeadPlanner` then, so the mean lead absorbs
their surplus. When the others catch up, the first flows seem to fall behind, and their `ShareWindow` served them 150 KB ahead again before the second ended.
Now a backlog that begins before the uplink is overloaded has no deficit limit in the windows that start within 60 ms.

| Attempt | Result |
| --- | --- |
| No bucket for a light flow's keyframe; a surplus limit of 25 ms; shares computed by every worker; 3 or 4 quanta of ingest credit | Real, three or four runs each: 9 to 14%, as before |
| Virtual time that trails uncontended flows by up to 5 quanta | The simulated case from 8.3 to 7.8%, and one seed of it from 32 to 11%. With the rule, three other storms broke at -10 to -11%. It also changed the outcome of seven regression seeds. |
| The rule for every backlog | The simulated case from 8.3 to 4.9%. A light flow that turns heavy inside a storm: from 5.7 to 8.8%. |
| **The rule only before an overload, and outside accounts** | The simulated case: 5.3 to 7.1% in five seeds, and 17% in the sixth. The light flow: 5.7%. |

With the rule, three real runs had 5.6, 7.2 and 7.3%, and all passed. 779f3ced had 5.6 and 6.5% beside them.
