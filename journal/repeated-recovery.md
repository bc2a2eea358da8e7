# Repeated recovery

## Problem

Of 5,000 seeds from 2000087000000, 17 failed `picture_age`, `session_start` or `keyframe_size`.
[frozen-pictures.md](frozen-pictures.md) had treated such causes one by one, with no gain on fresh seeds. The timelines had a common
part. A recovery took the frame's deadline, a round trip and the encoder's lag, which is 0.9 s at 300 ms one way. It was as large as
the budget allowed, and so more likely to be lost than the frame that it replaced. Two failed recoveries broke the promise.

| Seeds | Cause |
| --- | --- |
| 10 | Recoveries that fail in turn, mostly on a congested shared link with a long path |
| 3 | An encoder with fixed keyframes that yields to a download |
| 3 | The generator drew fixed keyframes of 30 KB for a trace that stays under 1 Mbps, which promise 5 defines as failing |
| 1 | Probes that a shaper's bucket misleads |

## Changes

All figures are simulated.

| Change | Effect |
| --- | --- |
| Grants every 200 ms with falling budgets, small fragments with parity, half the target, and the parity of [parity-by-cost.md](parity-by-cost.md) | 3 of the 10 seeds still fail, two with 4.2 s |
| A target that halves every 75 ms instead | 4 fail, the worst with 2.7 s |
| Recovery at the loss report, not at the client's verdict | 54.7 to 56.9 fps at 200 ms one way with bursts of loss |
| A shorter timeout when frames are late or several are lost | From 2 of the 17 seeds failing to none, on top of the new share limit and shaper model |

The first timeout, a round trip and 550 ms, also fired after every single loss on a long path, and replaced a good picture with
small ones. Parity on a 3 KB frame doubles its size, which made it late at 0.35 Mbps, so it now applies only if it fits.

## First keyframes in an office

Each of 40 agents that start within 2 s measures the whole link, and got a first keyframe of 300 KB. Behind a 300 ms buffer that froze
pictures for over 2 s. A first keyframe on a busy link now has the budget of a 4 Mbps link. On 60 drawn shared links of the tuning half,
smooth seconds rose from 98.5 to 98.9%, and the three worst freezes fell from 2.74, 2.27 and 1.87 s to 2.61, 0.13 and 1.25 s. The same
limit on every recovery frame cost 6% of the rate beside a download.

## Fixed keyframes beside a download

72 sessions on 5 to 80 Mbps, with one or three downloads in queues of 100 to 199 ms. Probes that meet the download's start
measured 1 Mbps on a 12 Mbps link, and one expiring keyframe a second never corrected that.

| Option | Result |
| --- | --- |
| Before | Sessions that never show a frame |
| No new grant until the previous answer's deadline | No gain; my guess that keyframes only displaced each other was wrong |
| A failed recovery sets a floor of 4 Mbps, if a foreign queue of 20 ms is seen | 11 fps on 5 Mbps; a queue that never empties is probably in the base delay |
| The same with a floor of 8 Mbps and no condition | Breaks `pacing_rate` |
| **A peak rate of at least 4 Mbps and a share of 8, if other traffic shows as a queue or a timing error** | 45 fps on average, and every promise holds |

## A download behind a 300 ms buffer

`download_bufferbloat` cannot keep its freezes under 2 s. Its cursor updates are single small datagrams that wait nowhere but in the
link's queue. They were delayed by 250 ms or more for 8.8 s without a break, in each of the three sessions. Promise 2 forbids showing
any frame of such a period, whatever its size. From 8 s on, one of 3,960 updates took under 150 ms, so no second can be smooth either.

The longest freeze is 11.6 s. It was 6.9 s while the flow sent twice its payload, probably because that load overflowed the queue
sooner and so made the download back off. Overflowing the queue on purpose would shorten the freezes in the same way. I did not build
that: it harms the user's other traffic, and many sessions behind one link would break the bound on its rate.

## Fresh seeds, and what remains

Of 5,000 seeds from 2000092000000, on a 32-core VM, 7 fail `picture_age`, and none `session_start`, `keyframe_size` or
`screen_refresh`. That build also doubled an unbounded peak rate, up to 4 Mbps, after a fixed keyframe had failed, which fixes
2000091001418. The causes below are read from frame timelines, and not confirmed by a fix.

| Seeds, without the prefix 200009200 | Timeline |
| --- | --- |
| 0138, 2068, 3265, 4042 | At about 0.6 Mbps a session, with a cursor and a call or a channel, even the smallest frames expire or are superseded unsent. Messages probably use all of the minimum budget. Before an epoch's first picture, each repeated keyframe also supersedes the one before it. |
| 2375, 4988 | With 6 to 7% loss at 230 to 290 ms one way, the first keyframe is captured only after 4 s, and is then lost. |
| 1620 | Nine sessions on 4.6 Mbps keep a 205 ms queue overflowing. |
