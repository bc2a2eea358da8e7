# Hard links

Six kinds of link on which users got far less than the link allows, although most runs passed `check`. The rate controller stays, and each
change is one rule. `benchmarks/hard_link_cases.py` has the cases. Figures are simulated means over 2 to 8 seeds below 100, on which the
changes were chosen, unless they say otherwise. `docs/access-links.md` has the results on other seeds.

## Two paths that reorder

A 25 Mbps stream on a 100 Mbps link got 1.9 Mbps when half of its datagrams took 10 ms longer. Only a datagram that raises the highest
sequence number has an arrival time. Usually that is one of the fast path, but a frame's last datagram or a lone one may be slow. So trains
looked stretched and lone datagrams looked queued. With reordering toward the client alone, the reports showed no jitter to explain that.

| Change, cumulative | Shown Mbps at 10 ms | Estimate, of 100 |
| --- | --- | --- |
| None | 1.9 | 1.6 |
| The client reports the reordering, and it counts as jitter | 12.7 | 6.6 |
| A datagram that is still pending counts as delivered, not as a gap | 25 | 60 |
| A lower bound allows for the whole reordering | 25 | 49 |
| One rise test after the first trains | 25 | 99.6 |

- The fourth row looks like a loss. It is needed where the paths join *before* the bottleneck, which the lab's link cannot model: the fast half
  of a short burst passes alone, at twice the apparent rate. Real processes reported 163 and 136 Mbps until the first trains' spacing allowed
  for it too. `ReorderingTest` has that topology.
- **Wrong guess:** any reordering may count as jitter. At 1 to 4%, jitter hid falls that exact samples had shown, and 3 more of 1,500 search seeds
  broke `pacing_rate`. It now counts only above 10%.
- **Failed:** a score that each late datagram raises and each other one lowers. A light flow's spaced datagrams cannot be overtaken, so the score
  flickered, and its padding doubled. The fraction now omits datagrams that follow a pause.
- **Found on other seeds:** one session in twenty stayed at 27 Mbps. Its first trains ended before their late datagrams arrived, or noise ended its
  test. The test now starts when reordering first shows, and repeats twice unless the link has delayed it. None of 96 groups then stayed low.
- **Cost:** the rise test sends up to about 10 MB once. Paths over 30 ms apart still look like loss.
- Not built: arrival times in the order of arrival. They are exact in both topologies, but the gateway would have to keep covered bursts.

## Behind a download

With a buffer of 300 ms, every frame is late. That counted as a frozen picture, so the target fell to 50 kbps, which shortens no download's queue.
Once the queue is known to be another program's, late frames now count as progress, and its delay no longer shortens the time for repairs.

| 300 ms | Offered Mbps | Decoded frames |
| --- | --- | --- |
| Agents | 0.18 to 0.61 | 89 to 94% |
| Designers | 0.73 to 4.8 | 88 to 93% |

A late frame's bytes already reached the application. `vuora_set_late_frame_display` exists because the session otherwise keeps asking for a
picture that is on time: a keyframe at each start or move, and a refresh of a static screen.

With 150 ms, **the target of 0.5% lost frames is missed**. A retransmission crosses the queue twice, so each overflow costs 5 to 25 frames.
The download's slow start alone costs 10 to 35, which is 0.4 to 1.4% of 40 s, before anything shows that it is a download.

| 150 ms: lost frames, % | Agents | Designers |
| --- | --- | --- |
| Before | 3.2 | 4.2 |
| Repairs until the deadline (kept) | 3.2 | 3.6 |
| The same behind any foreign queue | 3.2 | 3.8 |
| And 50% parity; in fragments of 480 bytes | 3.4; 3.0 | 3.3; 3.6 |
| And 100%; 200% from 40 ms of queue | 3.3; 5.6 | 4.2; 10.0 |
| Pacing at 1.5 times the delivery rate | 4.5 | 10.1 |

Parity follows its frame into the same full queue. Slower pacing loses fewer datagrams, but makes large frames late. After the slow start, an
agent's losses are screen changes of 80 KB that do not fit the queue's free space. A limit on the frame size from that space was not tried.

## A fall to 2 Mbps

An encoder that obeys its target stayed within the link, also with real processes. One that ignores it was sent 1.3 to 2.2 times the link's rate,
also in simulation once the link had jitter or a short queue. `BacklogRegulator` took the flow's own queue for a download's, and then kept 4 Mbps.
It had two ways into that state:

- A recovery frame failed, as it must behind that queue.
- The queue did not shrink by 15 ms in 800 ms. At 2 Mbps the window's floor is 120 ms of queue, and the flow may yield only 4%.

| Change, cumulative; 7 links, 8 seeds | Runs that break `link_rate` | `pacing_rate` |
| --- | --- | --- |
| None | 24 | 47 |
| A failed recovery raises nothing behind the flow's own queue | 9 | 28 |
| A lower floor of the window (rejected) | 10 | 29 |
| A standing queue is a download's only if the arrival rate falls too | 4 | 11 |
| That rate is taken after it has settled | 1 | 1 |

Jitter makes part of the flow's own queue seem foreign, so after a fall the first rule counts the whole queue while the flow fills the link.
That took two links with 5 and 10 ms of jitter from 3 to 1 failing runs of 24. Ignoring failed recoveries after *every* fall froze a fixed
encoder behind a real download for 11 s. Such encoders behind five downloads show -3 to +7% of their earlier rate.
A fall of 4% counted at first, which 5 ms of jitter imitated in one session of about 150. With 8%, the case passes at 24 new seeds of 24.
With real processes, two of four fixed encoders were sent 2.6 to 3.3 Mbps after the third second before, and none over 2.0 now (one run each).
The picture of a fixed 6 Mbps encoder still freezes for 3 to 7 s, because promise 3 lets the queue drain by only a few percent.

## Bursts of loss

[parity-by-cost.md](parity-by-cost.md) shows that a p99 of 10 ms and twice the payload exclude each other. `burst_parity` chooses the delay.

| 1% in bursts of 4: p99 ms, wire / payload | Agents | Office |
| --- | --- | --- |
| `adaptive_parity` | 41, 2.1 | 38, 1.6 |
| A limit of 3.7 times the payload | 22, 3.2 | 27, 1.8 |
| 5 times | 17, 3.3 | 25, 1.8 |
| And half the target failure rate | 7.5, 3.8 | 21, 1.9 |
| A quarter, and up to 16 Mbps: `burst_parity` | 4.3, 4.2 | 7.7, 2.5 |

The loss model holds about five bursts, so its fit is often too low. A longer memory helped as much as the lower target, but kept parity
on links whose only loss was one overflow. The mode is not the default: it doubles the bytes of users who often pay for them, and on a shallow
buffer a trial of it raised a heavy flow from 1.12 to 1.35 times its payload. A 14 Mbps flow stays at a round trip.

## Radio

Behind a radio that sleeps for 90 of 102 ms, the encoder gets 57% of the peak rate, and the peak rate could grow only to 1.2 times what was
delivered. So the first estimate stayed for ever.

| Change, cumulative; a link that carries 10.9 Mbps of payload | Shown Mbps | Smooth % |
| --- | --- | --- |
| None | 3.0 | 100 |
| Growth is permitted behind holds | 3.0 | 100 |
| It is bounded by what the target's rate has delivered | 5.0 | 99.8 |
| A missed cycle cuts only the share limit (kept) | 5.5 | 99.8 to 100 |
| And only from a delay of 140 ms | 6.3 | 96 |

**Two thirds is missed.** An encoder's buffer lets one cycle's frames reach twice their mean, and a missed cycle is a picture of 190 ms.

On recorded Wi-Fi, designers already had 66 to 87% of the possible rate. **On recorded LTE they stay at 27 to 51%.** No rule moved the trade-off:

| Three LTE traces | Shown Mbps | Smooth % | Freezes |
| --- | --- | --- | --- |
| A least utilization of 0.6 (kept) | 1.1, 5.5, 2.2 | 76, 85, 91 | 17, 10, 3 |
| 0.8 | 1.4, 6.4, 2.8 | 73, 79, 85 | 19, 14, 6 |
| 1 | 1.9, 7.6, 3.3 | 66, 72, 71 | 23, 14, 6 |
| 0.8, draining a queue four times as fast | 1.3, 6.6, 2.8 | 73, 80, 84 | 19, 13, 5 |
| 0.6, a frozen picture's target halves in 1 s | 1.1, 5.6, 2.2 | 76, 84, 91 | 16, 11, 3 |
| 0.6, tolerating 200 ms of queue | 1.1, 5.4, 2.2 | 77, 85, 91 | 15, 11, 4 |

The estimate follows the capacity within 200 ms. The headroom is the whole cost, and it buys the smooth seconds.

## Tunnels

A simulated clean tunnel has its full rate, because the model has no slow start. With real processes, TCP stretched the first trains: on 50 Mbps,
the first seconds carried 9, 11, 15, 20 and 27 Mbps. With the rise test that reordering gets, one run on a calm machine carried 21 and then 28.

At 2% loss, each retransmission holds all later bytes for a round trip, which reads as another flow's queue. Counting those stalls as jitter and
tolerating the queue raised a simulated tunnel from 4 to 13 Mbps, and its freezes from 9 to 30. With real TCP on a busy machine it gave 2 to 8 Mbps
against 4 and 14 without, and frames waited for the socket. **Rejected.**

The comparison with WebRTC then ran on a quiet machine, with the rise test: real TCP at 2% loss carried 19.5, 24.9 and 23.8 of 25 Mbps, with a p99 of
93 to 138 ms. So the lab's model, in which a lost retransmission costs 200 ms, is too pessimistic, and so were the busy machine's runs. A browser had
7 to 13 Mbps before, but the earlier build did not run beside this one, so the rise test's own gain is not known.

In that comparison, three figures are worse than at d94a282, which ran on other machines: the dip's p99 (32-38 ms from 17-21), the p99 at
512 kbps (68 from 58-61), and a static screen (21.7 kbps from 19.7). None was traced. WebRTC's p99 behind the policer was 3, 59 and 45 ms, and at
512 kbps 78, 29 and 26, so its lead there holds in most runs but not in all.

## Constants

`src/core/congestion` had 280 `constexpr` lines, and has 271. Nine repeated another one's value and meaning, one went with its rule, and one is new.
Ten more rules were switched off one at a time, on 208 random links. Each changed the smooth seconds by at most 0.2 points overall, but was kept:

| Without | Effect |
| --- | --- |
| Slower aging of an untested limit; the cap on growth after loss | Policers 1.5 and 1.1 points less smooth |
| Shorter bursts only above 8 Mbps | Policers 0.3 points smoother, but 32 other policers 0.5 less |
| The younger age at each congestion | Varying links 0.9 points less smooth |
| The budget's trial gain | Downloads 1.9 points less smooth |
| The drain period; the longest interval of cuts; the least cut behind a policer; the error bound of volatility; the fairness gain | None, but these links are too short, too quiet or too heavy to exercise them |

## A fixed encoder after a dip

Real runs on a network with delays of up to 200 ms froze sessions for over 20 s. One hiccup had cut their estimate from 41 to 4.5 Mbps. Each keyframe
then expired at that rate, the deltas behind it were discarded, and through jitter so little traffic proves no higher rate. In simulation, a dip to
3 Mbps for 1 s did the same to 300 KB keyframes on 300 Mbps. The table has the worst freeze of six sessions at four seeds, in a run that ends after 20 s.

| Change, cumulative | 5 ms of jitter | 15 ms | 30 ms |
| --- | --- | --- | --- |
| None | 20 s at all seeds | 17-20 s | 20 s at three seeds |
| A failed recovery starts a rise test, which a queue does not stop | 20 s | 6-20 s | 2-7 s |
| A fall that no bucket of 300 KB explains is no shaper | 7-20 s | 4-7 s | 2-8 s |
| A supposed shaper gets padding too | 7-20 s | 4-7 s | 2-7 s |
| It is forgotten once the link exceeds it | 7-19 s | 4-7 s | 2-7 s |

A session without a false shaper has its picture about 2 s after the dip. The test must ignore the queue, because a radio's hold ended every step; the picture
is frozen anyway. With a false shaper, the padding needs about 5 s to exceed the bucket at a gain of 1.14, and promise 3 permits no higher one.
With 60 ms of jitter and holds of 150 ms, the worst freeze fell from 20 s to 9-10 s.
