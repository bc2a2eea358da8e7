# One controller with a peak rate and a share limit

## Problem

The controller of 350dc1b kept one estimate of the capacity. On a shared or policed link that estimate is right for one frame
and wrong for a stream: 50 agents on a clean 50 Mbps link got 22 fps, and a 10 Mbps policer gave no picture. It now lives in
`experiments/capacity_controller`. All figures here are simulated unless they say otherwise.

## Result

Held-out half of `benchmarks/rank_controllers.py`, 16 links a kind, on a 32-core VM. 350dc1b has no policer or shaper model, so
those kinds and the two-packet bucket are left out, and each program is judged by its own checker.

| Links | Controller | Smooth % | Worst freeze s | Shown Mbps | Wire / shown | Queue loss % | Links that fail a clause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shared | new | 97.2 | 0.47 | 2.05 | 1.12 | 0.40 |  |
| shared | 350dc1b | 66.0 | 22.38 | 1.91 | 1.44 | 7.61 | fair_share 4, keyframe_size 4, true_reason 1 |
| slow | new | 100.0 | 0.09 | 0.44 | 1.42 | 0.00 |  |
| slow | 350dc1b | 49.4 | 23.00 | 0.26 | 2.74 | 0.01 | fair_share 5, keyframe_size 5 |
| jitter | new | 99.4 | 0.21 | 3.81 | 1.14 | 0.01 |  |
| jitter | 350dc1b | 99.4 | 0.19 | 3.71 | 1.18 | 0.02 |  |
| holds | new | 98.1 | 0.67 | 9.98 | 1.09 | 0.11 |  |
| holds | 350dc1b | 90.3 | 0.71 | 9.83 | 1.11 | 0.20 |  |
| varying | new | 94.7 | 0.48 | 5.51 | 1.10 | 0.18 |  |
| varying | 350dc1b | 95.6 | 0.60 | 4.53 | 1.14 | 0.30 |  |
| steps | new | 74.7 | 0.90 | 10.22 | 1.09 | 0.07 | fair_share 1 |
| steps | 350dc1b | 51.6 | 1.53 | 9.74 | 1.15 | 0.70 | fair_share 2 |
| random_loss | new | 37.8 | 0.58 | 6.61 | 1.27 | 0.00 |  |
| random_loss | 350dc1b | 31.2 | 0.47 | 6.47 | 1.31 | 0.00 |  |
| bursty_loss | new | 99.4 | 0.16 | 2.06 | 1.55 | 0.00 |  |
| bursty_loss | 350dc1b | 99.4 | 0.16 | 2.05 | 2.54 | 0.00 |  |
| download | new | 90.6 | 0.61 | 2.79 | 1.19 | 1.04 |  |
| download | 350dc1b | 90.3 | 0.58 | 3.65 | 1.44 | 1.07 |  |
| shallow | new | 100.0 | 0.11 | 8.95 | 1.09 | 0.19 |  |
| shallow | 350dc1b | 95.9 | 1.18 | 8.68 | 1.24 | 3.95 |  |
| distant | new | 96.9 | 3.55 | 3.25 | 1.22 | 0.00 |  |
| distant | 350dc1b | 40.3 | 23.00 | 1.21 | 3.48 | 0.09 | session_start 4 |
| all | new | 89.9 | 3.55 | 5.06 | 1.15 | 0.18 | fair_share 1 |
| all | 350dc1b | 73.6 | 23.00 | 4.73 | 1.33 | 1.27 | fair_share 11, keyframe_size 9, session_start 4, true_reason 1 |

The new controller shows less beside a download. docs/access-links.md compares it with `delay_gradient` on all kinds. Constants
were set by reasoning and a few sweeps on the tuning half, and by failures on kernel links and named scenarios. There was no
systematic search.

## Each rule removed alone

The same half with all 13 kinds. Cells give the kind that changed most.

| Removed | With | Without |
| --- | --- | --- |
| Cuts for delay | shared 98.2% smooth | 68.1% |
| Cuts for loss | policer 91.1% smooth, 2.8% lost | 35.2%, 58% |
| Random loss measured on small datagrams | random_loss 6.6 Mbps | 2.0 |
| Draining by the encoder | download 3.2 Mbps, holds 98.1% | 2.4, 95.3% |
| Headroom for volatility | varying 93.8%, 5.27 Mbps | 91.6%, 5.46 |
| The state `competing` | download 3.2 Mbps | 0.8 |
| Slowing to the peak rate within a frame | random_loss 38.4% | 31.2% |
| Slowing behind a long queue of one's own | steps 75.0%, 12 links fail a clause | 64.1%, 21 |
| Unproven growth of the peak rate | varying 93.8% | 92.5% |
| Shaper detection | shaper 100%, 2 links fail | 96.9%, 15 |
| Slow aging of an unused limit | policer 91.1%, 2.8% lost | 88.8%, 3.9% |
| Pacing near the share after loss | policer 2.8% lost | 3.5% |
| Cuts behind holds | holds 98.1% | 90.9% |
| Headroom behind holds | holds 98.1% | 97.5% |
| A cut of at most half | download 3.2 Mbps | 2.9 |
| Longer routes | distant 95.0% | 91.6% |
| Jitter | jitter 99.7%, 3.8 Mbps | 91.9%, 1.8 |
| A quarter share for a flow that joins a busy link | all 90.8% | 90.7%; deleted afterwards |
| A budget above the peak rate under timing errors | all 90.8%, 5.09 Mbps | 91.3%, 5.06; kept for `fair_share` under jitter, which these links rarely test |
| Verification trains | all 90.8% | The same; kept for the burst clause of light flows after a fall |
| Weight of losses behind a queue | all 0.37% lost | 0.41% |

## Wrong guesses

- **A rate cut as the test for random loss.** On paper it needs 5 to 15 s for a light flow, and says nothing on a shared link
  unless all flows cut together. Small datagrams answer in 0.4 s at no cost in rate, so only that test was built.
- **Own bursts as jitter.** Twice, the flow's own queue, draining between frames, was measured as a radio's hold. The margin that
  followed then hid the evidence that the peak rate was wrong.
- **No bucket.** The link model had none, and every kernel shaper passes two packets at once. The peak rate flapped between 20 and
  50 Mbps on a clean `tbf` link. Half of the ranking's links now have such a bucket.
- **Lifting the share limit at an MTU black hole.** A full queue also drops only large datagrams: 100 sessions sent 960 Mbps into 200.
- **Pacing at exactly the peak rate** after 4 ms of own queue left nothing to reveal a rise, and backlogged flows sank by up to 45%.
- **Averaging against the expected arrival** drifted upward behind a queue, by 4% at 10% loss.
- **A kept queue of 15 ms for unresponsive flows** fixed none of the remaining `fair_share` seeds, and overflowed short buffers by 10 to 24%.

## Keyframe budgets

x264 (`veryfast`, `zerolatency`, CRF 20, buffer equal to the budget) on one 1080p page of text:

| Budget, KB | 1 | 2 | 3 | 4 | 8 | 20 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Keyframe, bytes | 1,392 | 1,236 | 2,417 | 3,367 | 6,068 | 16,370 | 32,705 |
| Luma PSNR, dB | 8.3 | 15.8 | 19.2 | 19.7 | 20.7 | 24.6 | 29.3 |

It meets any budget from 2 KB, and quality collapses under 3 KB. That is the new floor, in the scripted encoder too.

## Misses

| Target | Result | Tried |
| --- | --- | --- |
| 900 lines, 50 constants | About 1,400 and 110 | Shapers, jitter and the burst clause cost the most. |
| Four sessions on 4 Mbps, p99 28 ms | 50 ms with an encoder lag of 6 frames, 36 with 3 | Quadratic growth: 89 ms. Growth that waits 4 s with a 4 ms target: 28 to 32 ms on a kernel link, for 5.5% less rate overall and a Jain index of 0.87. |
| LTE, 1.5 times the rate and as smooth | 1.3 to 1.4 times; 75, 82 and 91% smooth against 73, 85 and 94 | Without headroom: 1.4 to 2 times, and 60, 76 and 63%. |
| Wi-Fi power save, 98% smooth | 88 to 100% for designers | Headroom alone: 66 to 100%. Cuts alone: 80 to 91%. |
| 100 sessions behind 5 ms, 1% loss and Jain 0.95 | 1.2 to 1.5%, 0.89 to 0.91 | Pacing near the share only after loss: 1.2%, 0.95, but a wrong peak rate then broke the burst clause on kernel links. |
| 50 and 200 sessions, no freeze over 0.5 s | Up to 0.7 and 1.7 s | Shorter probes on a busy link, and a smaller first share. |
| A download behind a 300 ms buffer | 8% smooth, 9 to 11 s freezes | CUBIC backs off to 70% of 340 ms, so it keeps 198 to 300 ms queued, and over 250 ms for most of each cycle. Promise 2 forbids showing those frames, and a 0.7 Mbps flow cannot empty that queue. |
