# Padding that delayed frames

## Problem

With 100 call-center sessions on one 300 Mbps link, the frame p99.9 was 92 to 109 ms, against 2.9 ms of serialization. The other
sessions' frames make a few paths infer a token bucket. Such a path verifies it with a train of padding. The train was charged to
the flow's budget, whose debt lasts up to 100 ms, so the flow's own 1 KB frames waited for it.

## Options

Each row is three or four simulated seeds.

| Change | p99, ms | p99.9, ms |
| --- | --- | --- |
| None (two seeds) | 4.8-9.1 | 92-103 |
| Padding is not charged to the budget once the path is measured | 4.1-14.5 | 6-25 |
| **And a path that has seen other traffic saturate its link sends no train to verify a shaper** | 1.9-2.2 | 3-7 |

I had expected the first change to suffice. The rest was probably the trains' own queue on the shared link, which I did not trace.
A train that looks for a rise of the shaper's rate is still sent, and so is the padding of the first measurement.

## Cost

On a shaped link that several sessions share, a light flow learns of a fall only from its own frames.
