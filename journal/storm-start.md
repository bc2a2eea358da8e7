# Shares at the start of a storm

## Problem

8 of the random storms 1 to 200 broke `fair_share`, and the demo did in 1 of 60 simulations and 1 of 10 real runs. Traces of the failing
sessions showed two causes at a storm's start. Both are in windows that begin up to 250 ms before it, because a flow counts as backlogged
once the ideal server has a queue for it and the next 250 ms overload it.

## A light flow repaid its keyframe too late

Its first keyframe leaves at the link's rate, and its `ShareWindow` began at that moment. Earlier windows held the loan but not its
repayment: errors of +10 to +16%. The window now begins 250 ms earlier. With eight storming sessions behind a cap of 60 Mbps, 10 of 12 seeds
had failed, and 2 do. The draggers' worst p99 in `drag_in_storm` stays at 3.2 ms.

## A fixed encoder asked for needless keyframes

Before the storm, its deltas behind a keyframe seemed excess at the share, although the flow was served at two to three times that. Each request
cost 300 KB, to replace about 100 KB of deltas, and caused the next. The ideal server still held those deltas when the storm began.
`ServiceMeter` now measures the service of the current backlog, and deltas are admitted by it.

| Forecast for deltas | Demo's first 4.6 s: worst error, % | Random storms 61 to 120: fail; mean error, % |
| --- | --- | --- |
| The share | 11.8 | 1; 3.35 |
| The measured service | 14.8 | Not run; storm 99 still failed by 22% |
| 1.5 times that | 3.1 | 0; 2.98 |
| The same, only for a fixed encoder outside its own storm | 3.1 | 0; 2.96 |
| **The same, only for a fixed encoder on an uplink with spare capacity** | 3.1 | 0; 2.86 |

I had expected the measurement alone to suffice. But the decisive deltas arrive while other flows still have their keyframes, and the service
rises only as those end. A forecast that is too high costs little: the flow keeps its frames, and asks for recovery a little later.

## Open

- Of the unseen storms 5,001 to 5,200, 6 fail, by at most 3 points, most at shares of 6 to 11 Mbps. A window's deficit of 28 ms in place of
  37 left 9 of 12 such storms failing, against 10, and lowered the shown ratio at 10.4 Mbps from 0.87 to 0.83.
- Where 27 fixed encoders already fill the uplink at 9 Mbps each, the storm's start breaks the share in 11 of 24 seeds, by up to 16 points.
  It did in 17 before whole frames. Their own keyframes overload the uplink, and using the measured service there too left 11.
- Fixed keyframes of 300 KB at a share of 9 Mbps leave a flow with nothing to send just after its login.

## A flow that has nothing to send

Of 550 more random storms, 11 fail, by at most 3 points. In four of the six that I traced, the gateway discards the storm's first keyframe, the encoder's answer is
small, and the flow then has nothing to send for 40 to 130 ms. The ideal server still holds the discarded bytes. Seed 4022595 of the fault search fails
in the same way, by one point.

| Storms 5,001 to 5,250 | Fail | Errors over 8% | Mean error, % |
| --- | --- | --- | --- |
| As it is | 8 | 17 | 2.69 |
| A flow that waits for its desktop keeps 80 ms of credit in place of 20 to 40 | 8 | 21 | 3.05 |
| The same after any discarded frame, and a window's surplus of 42 ms in place of 50 | 9 | 19 | 3.03 |

On the 15 worst storms alone, the credit had looked like a gain, with 7 failures for 11. But what it repays is a surplus in the next window.
Sending the doomed keyframe to its end would hold the share, with useless bytes and a later picture, and was not built.
