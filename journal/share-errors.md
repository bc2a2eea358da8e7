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
| A fixed encoder whose keyframe did not fit its share got one grant a second. | It is granted whenever its queue is about to empty, if the keyframe fits its path. | A gateway of the fleet: -65% to 8.5%, with the third change. |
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

## Open

- A flow that led by 4 to 8% at a window's start, and then meets a stall, which costs another 4 to 5%. The lead comes from the
  lookahead, which buys the light flows' delay.
- A keyframe replaces a flow's backlog, and its encoder then offers little for 100 to 350 ms. The ideal server still sends the
  backlog. The flow reads low, or those that took its time read high. Most of the 8 of 100 variations that fail are this.
- A share that falls from 11 to under 2 Mbps at once, when 20 sessions restart on a full uplink: -22%.
