# Repair

## Problem

A retransmission costs a round trip, for its frame and for the frames behind it. Parity costs bytes on every frame. Light
flows need a p99 under one round trip at 2% loss, and designers may spend 10% on repair.

## Options

`benchmarks/compare_transport.py repair`: three sessions per group, 120 s, simulated, one seed. Each cell is adaptive
parity / retransmission alone / fixed 20% parity. Overhead is a share of the wire bytes, and includes headers.

| Group | smooth_percent | shown_mbps | p90_ms | p99_ms | within_100ms_percent | overhead_percent |
| --- | --- | --- | --- | --- | --- | --- |
| clean_designers | 100.0 / 100.0 / 100.0 | 14.2 / 14.2 / 14.2 | 4.1 / 4.1 / 4.4 | 5.0 / 5.0 / 5.5 | 100.0 / 100.0 / 100.0 | 7.7 / 7.7 / 24.3 |
| agents_2_percent | 100.0 / 99.7 / 100.0 | 0.7 / 0.7 / 0.7 | 1.1 / 7.1 / 0.9 | 3.7 / 57.3 / 3.8 | 100.0 / 100.0 / 100.0 | 55.3 / 23.8 / 51.1 |
| designers_1_percent | 100.0 / 100.0 / 100.0 | 14.2 / 14.2 / 14.2 | 4.5 / 32.6 / 4.4 | 32.9 / 47.9 / 5.5 | 100.0 / 100.0 / 100.0 | 12.3 / 8.7 / 24.3 |
| designers_bursts | 99.7 / 100.0 / 100.0 | 14.2 / 14.2 / 14.2 | 5.2 / 16.2 / 4.4 | 37.9 / 47.9 / 32.4 | 100.0 / 100.0 / 100.0 | 12.7 / 8.6 / 24.4 |
| distant_video_1_percent | 99.1 / 0.0 / 99.7 | 10.1 / 9.8 / 10.1 | 2.2 / 141.9 / 2.2 | 2.7 / inf / 2.8 | 100.0 / 60.3 / 100.0 | 21.4 / 8.7 / 24.4 |

Adaptive parity is the default. It costs nothing on a clean link, and takes a light flow's p99 from 57 to 4 ms for about
0.7 Mbps. Fixed parity is better for designers under independent loss (5.5 against 33 ms), but triples the overhead on
clean links, and gains little against bursts of loss.

## Changes and wrong guesses

| Change | Before | After |
| --- | --- | --- |
| The 25% budget above a 100 ms round trip. Meeting the deadline is not enough: the picture must stay under 150 ms old. | `distant_video` 6.6% smooth seconds | 99.1%, for 9 points of overhead |
| Parity in advance beside a download, whose loss of 0.1% comes in bursts at the longest queue | `download` 6.8% unsmooth seconds | 2.7%, for 10 points of overhead; measured with a change to the share rule |
| Report light flows on clean paths after 55 ms instead of 25 ms | A report for every 2 frames | One for every 4. A last frame that is lost whole is repaired in under 100 ms, where it was under 65 ms. |

- The client, not the gateway, waits out reordering. It knows the exact lateness, and the gateway needs no timer.
- Fragments have equal size, and the last overlaps its predecessor. Data and parity then share one segmented send, and the
  sender keeps one record per burst.
- A NAT rebinding resends what is in flight as soon as the new address is validated. By calculation, waiting for the loss
  report would take a freeze at a 40 ms round trip from about 127 ms to 167 ms.
- Nothing can be repaired once the path MTU has fallen below a frame's fragment size. That frame is lost.
- Sizing the parity beside a download for 4% loss instead of 2% gave 0.68, 4.73, 4.73% unsmooth seconds at seeds 1 to 3,
  against 3.38, 4.05, 5.41%. It was kept, so these three seeds are no longer unseen for that target.

## A lost last frame, without more reports

Lazy reports had taken the repair of a wholly lost last frame from 65 to 100 ms. While frames keep coming, the next one
reveals a loss, so only a pause needs a prompt report. The client now reports 25 ms after its last fragment, which never
happens at 60 fps, and the gateway times its newest burst. At 18 to 45 fps that would be one report per frame, so those
fragments have a type of their own, and keep the 100 ms.

## Beside a download

16 sessions of the `download` group, 40 s, simulated, seed 2. Each row is one change against the first.

| Option | Smooth seconds, % | Shown Mbps | p99, ms |
| --- | --- | --- | --- |
| Parity for 4% loss | 93.9 | 10.0 | 79 |
| Parity for 10% loss, same 25% budget | 93.9 | 9.9 | 78 |
| Parity for 15% loss, 40% budget | 96.1 | 9.9 | 73 |
| Bursts of one datagram, parity for 10% | 95.8 | 9.5 | 66 |
| Rate target at 0.6 of the estimate | 98.0 | 6.2 | 55 |
| Pacing at 1.15 × the delivery rate (rejected: a quiet flow's 90 KB frame would take 110 ms) | 99.8 | 6.7 | 64 |
| Frames at 1.25 × their mean rate, or as their deadline needs | 97.3 | 9.5 | 119 |
| The same, with the target at half the estimate | 99.5 | 7.1 | 110 |

My guess was too little parity. A log of each repair showed frames losing 50 to 70% of their datagrams, just after a large
frame had filled the queue: the flow's own excess causes the overflow. The last row was chosen, with a rate that rises for a
frame that has waited (p99 about 70 ms). It costs about 40% of the bitrate. On six other links and traces with a download it
gained 4 points of smooth seconds on three and about none on the others.

## A freeze at a NAT rebinding

With 2% loss, 3 of 2,400 simulated rebindings froze the picture, for up to 195 ms. If the client's last report is lost, the
gateway learns the new address only from the heartbeat 100 ms later. Repeating that report once on a lossy path gave 0 of
2,400, and at most 149 ms.

## Reports lost in bursts

`lossy_designers` missed its 99.9% within 100 ms on 6 of 24 simulated seeds. The return path loses datagrams in bursts too, and a
loss was reported twice and then only with each regular report. Six reports 6 ms apart, on a path whose recent gaps were bursts,
took 64 sessions from 99.958 to 99.986%.
Two of the six seeds still miss, each through frames that were lost.
