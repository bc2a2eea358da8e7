# Beside Chromium's WebRTC, on kernel links

## The problem

The rate controller had been ranked only in the lab's link model, against the lab's own baselines. Neither says whether
it beats what a user could have for free, nor whether the model omits something that real links do.
`benchmarks/webrtc/compare_webrtc.py` runs the product and Chromium over the same eight links.

## Method

- **Links.** `tests/process/kernel_network.py`: a tbf shaper with a 100 ms queue and a bucket of two packets, nftables loss
  in both directions, and a user-space delay line, because the kernel has no netem. Rates count wire bytes.
- **Product.** Two gateways, so that there is a standby, and `stream_end.cc` on the C API.
- **WebRTC.** Two Chromium 156 processes: VP8, 60 fps of noise, a 12 Mbps cap, the `motion` hint, no playout delay.
- **Runs** last 40 s (the dip 60 s), less the first 10. A browser pair has three cores to itself, and the product one.
- **Delay** is from the encoder's output until the frame and its references are complete, less the one-way delay. It omits
  encoding and decoding for both. Every capture tick counts: one that was dropped, lost or not decoded has infinite
  delay in `p99_ms`. `shown_p99_ms` omits those. The product shows no frame that is over 250 ms late, and WebRTC does.
- **Wire ratio** is what both hosts sent, before any loss, with 38 bytes of Ethernet framing, over the shown payload.
  Counted in IP bytes, it would be about 0.03 lower at 12 Mbps.
- **Regained** is the end of the first 1 s window with 90% of the rate before the dip, so an instant recovery scores
  about 0.85 s.

### The encoder's lag

A stand-in that obeys at once flatters the product. The project's x264 encoder, on the same noise, took five to six frames
(90 ms) to follow a cut from 7.9 to 4.3 Mbps, and four frames to return. The stand-in has a pipeline of three frames, as the
lab's encoder does, and then approaches a target with a time constant of 100 ms.

Linking libvpx into the stand-in was considered and not built: it has no byte budget for a keyframe that the API could use
exactly. The worry was that constant frame sizes favour the product's p99. They do not: on the clean link, VP8's p99 frame
size on this noise was also 1.0 times its mean. Neither has a real desktop's variation, which the lab's traces cover.

## The first measurement

Three runs each on an otherwise idle 32-core AMD EPYC VM, at eedd58f. The delay line forwarded under 0.005% of the packets
over 2 ms late. Chromium encoded every tick, at mean quantizers of 16 to 52 (two of the runs were inspected).

| Link | System | Mbps | p99 ms | Never shown % | Freeze ms | Wire ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Clean 20 Mbps | WebRTC | 12 | 14.7-15.2 | 0 | 23-29 | 1.11 |
| | Product | 11.4-11.7 | 10-14.6 | 0 | 19-33 | 1.09 |
| 2% loss | WebRTC | 10.4-11 | 57-59 | 0 | 121-150 | 1.54-1.56 |
| | Product | 10.7 | 47-49 | 0 | 68-102 | 1.20-1.21 |
| 20, 5, 20 Mbps | WebRTC | 7.5-7.9 | 1443-1597 | 0 | 312-379 | 1.29 |
| | Product | 9.6-9.7 | 72-220 | 0.5-1 | 108-139 | 1.10 |
| 10 Mbps policer | WebRTC | 4.6 | 3.6-4.9 | 0 | 71-158 | 2.27 |
| | Product | 7.1-7.8 | 68-106 | 0-0.2 | 69-111 | 1.24 |
| 512 kbps | WebRTC | 0.43-0.44 | 27-31 | 0 | 21-65 | 1.16-1.17 |
| | Product | 0.09-0.43 | 63-infinite | 0-33 | 22-232 | 1.27-2.95 |
| 300 ms round trip | WebRTC | 12 | 16.2-16.3 | 0 | 25-26 | 1.11 |
| | Product | 11.5 | 9.7-9.8 | 0 | 19-24 | 1.09 |
| Four on 4 Mbps | WebRTC | 3.22-3.29 | 26-40 | 0 | 43-53 | 1.16-1.19 |
| | Product | 2.99-3.16 | 55-infinite | 0-2.6 | 27-519 | 1.23-1.28 |

WebRTC regained its rate in 15.4 to 17.9 s, and the product in 1.15 to 1.63 s. A static screen cost 3.9 and 13.5 kbps.

The product missed seven of eight targets, although the simulator's ranking looked good.

As a check of the rig, one run of the previous release on a busy machine reproduced its known results: 12 Mbps with a p99 of
11 ms on the clean link and 52 ms with loss, no picture behind the policer or at 300 ms, and 170 kbps for a static screen.

## Why the kernel's links differed

The simulated links had either no bucket or one of 32 KB and more. A real tbf cannot have less than a packet, and this one has
two. With `shaper_burst_kb = 3` and `feedback_lag_frames = 8`, the simulator showed the same failures, and a trace of each
report found their causes. Each row is a simulation unless it says otherwise.

| Cause | Change | Gain |
| --- | --- | --- |
| The bucket passes a train's first burst at once. That "proved" 50 Mbps, and overrode the same train's exact measurement of 20. The flapping estimate counted as a volatile link, so the encoder got 60% of it, and parity got little. | A segment's lower bound is at most its upper bound. | Clean: 10.9 to 12 Mbps. 2% loss: 10.2 to 12 Mbps, p99 49 to 11 ms. |
| At 512 kbps every frame fits the bucket. One instant frame raised the estimate by 19%, and the lagging encoder overshot every second. | The trial above a shaper's rate is a ramp from the last time that its bucket was empty. | p99 122 to 9 ms |
| That flow's own queue counted as foreign. | Compute it at the shaper's rate. | p99 122 to 69 ms. With the ramp, on the kernel's link: 102-127 to 15-17 ms. |
| The verifier sent trains of 4,500 bytes, 70 ms each, into a link known to have 512 kbps. | Verify only a rate that the flow is far below. | Not measured alone |
| Interleaved trains lowered one sharing flow's peak rate to its own rate. It took the queue for its own and never yielded, and the others fell to 0.1 Mbps. | Without an exact peak rate, react to the whole queue. | Jain's index 0.79 to 0.96, p99 213 to 110 ms |

A first form of the ramp started at the shaper's last even run of arrivals. It gained little (p99 89 ms), because a queue of
less than one packet gives no such run.

The rest of the shared link's delay is the share limit's cubic growth, 70% a second after 3 s, against a control loop of
300 ms. These variants trade it against rate and fairness. The last two columns are 28 drawn links of the ranking.

| Variant | Simulated p99 ms, Jain's index | Kernel link: Mbps, p99 ms | Smooth % | Shown Mbps |
| --- | --- | --- | --- | --- |
| The changes above | 110, 0.96 | | 93.0 | 5.77 |
| The cubic term starts 4 s after a cut | 85, 0.96 | | | |
| A queue over 8 ms restarts the growth | 80, 0.94 | | | |
| Both, and a cut after 15 ms of congestion instead of 50 | 55, 0.94 | 3.3, 38 (one run) | 94.1 | 5.45 |
| The same with a target queue of 12 ms instead of 20 | Similar settings: 44-47, 0.86-0.87 | 3.29-3.34, 28-32 | | |

### The fixes broke the recovery from a dip

With them, and with the first two packets of each train left out of its measurement, the dip took 2.6 to 3.4 s to regain, and
once 14.6 s. A simulation of 26 sessions that dip to between 1 and 8 Mbps showed two causes. Its times are until the encoder
is at 90%.

| Code | 1 to 3.5 Mbps | 4 to 8 Mbps |
| --- | --- | --- |
| Before | Not within 15 s | 0.5-4.4 s |
| The rest of a small frame was too short to measure, yet it stopped the blind growth. Accept a segment of 16 timing errors. | 1.3-7.7 s | 0.3-4.6 s |
| Also: a lone flow had cut its share for its own queue. Trust the peak rate behind a known shaper. | 0.6-7.7 s | 0.3-1.1 s |

The 7.7 s are from 1 Mbps, where whole frames fit the bucket and measure nothing. Raising each increase by a further 6% gained
nothing.

### The policer

The wire ratio was 1.21 to 1.23 on the kernel's link, and 1.10 in the simulator, which counts one direction. The kernel's
policer is a tbf with room for one packet, so it drops small datagrams too, and the controller takes those as a sign of random
loss. With room for 2,200 bytes, the ratio was 1.15. The benchmark keeps the harder link. Ignoring small losses after
congestion gave 1.20 to 1.21, which was not worth a rule. WebRTC has the far lower delay here, but it sends over twice
its payload and shows little more than half the video.

## After the fixes

One run of the product at 362c6e7, on a busy 8-core machine at real-time priority, so the delays are only an indication.

| Link | Result | Target |
| --- | --- | --- |
| Clean | 12 Mbps, p99 10.8 ms | Met |
| 2% loss | 12 Mbps, p99 12.6 ms, wire ratio 1.26 | The ratio misses 1.25 |
| 20, 5, 20 Mbps | Regained in 1.41 s | Met |
| Policer | 8.33 Mbps, wire ratio 1.22 | The ratio misses 1.2 |
| 512 kbps | 0.43 Mbps, p99 19 ms | Met |
| 300 ms round trip | 12 Mbps, p99 11.1 ms | Met |
| Four on 4 Mbps | 3.34 Mbps, p99 71 ms | The delay misses 28 ms |
| Static screen | 13.6 kbps | Met |

## Pitfalls

- A shared machine is useless for figures. Under load, Chromium encoded 71% of its ticks. Real-time priority helps the
  product, but in four such runs it still stalled; in the three that were inspected, the stand-in's own ticks were 3 to 9 s
  late. Those runs are left out above. They looked like a collapse of the controller until that was checked.
- A receiver's encoded transform runs up to a frame interval late. `getMetadata().receiveTime` is the last packet's arrival.
- A sender's encoded frame does not carry its picture's timestamp, so frames are matched to ticks by time.
- Without a `b=AS` line, Chromium's first probes stop near 5 Mbps, and it spends the run climbing.
- Noise of one amplitude makes VP8's size jump with the quantizer, so the amplitude grows down the picture.
- A stream's p99 over shown frames alone hides a collapse: it was 188 ms in the run that never showed a third of its frames.
