# A camera and cursor shapes on the reliable channels' transport

## Problem

A client could send no frames, and a cursor image of 16 KB did not fit a message of 1 KB.

## Options

A second frame path from the client needs fragments, repair, feedback and a rate controller. The reliable channels have all four,
and their pacer already yields to input. So both features use a seventeenth channel that only the library sees. It costs two
things. A lost segment holds back later frames, which a predicted frame needs anyway. And accepted bytes cannot be withdrawn, so
an outage delivers at most one deadline of frames late.

Cursor shapes use the other direction of that channel. Both ends keep the last 16, so a pointer that alternates between an
arrow and a text cursor sends each once. A new 64 by 64 shape takes 6 ms beyond the one-way delay on an idle 100 Mbps link,
about 50 ms after a pause (slow start), and up to 390 ms if its last segment is lost.

## The pacer did not protect input from frames

It was written for a transfer that always has data, and takes the lowest queue delay of a round trip. A camera pauses between
frames, the first segment of each frame meets an empty queue, and the rate grew past the capacity.

Simulated input delay at 60 Hz beyond the one-way delay, as p99 in ms, beside a call and a camera that would take 4 Mbps. The
camera's Mbps are in brackets.

| Step | 20 Mbps | 2 Mbps | 1 Mbps | 5 Mbps, 2% loss | 5 Mbps, 100 ms |
| --- | --- | --- | --- | --- | --- |
| No camera | 0.1 | 1.1 | 4.8 | 3.4 | |
| Target at 80% of the pacer's rate | 1.2 | 40 | 68 | 4.9 | 29 |
| A round with a pause uses its highest delay; the target keeps 20 ms of backlog | 1.2 (4.0) | 18 (1.42) | 55 (0.58) | 19 (2.83) | 23 (3.75) |
| A target queue of 1.5 ms, not one segment | 1.2 (4.0) | 19 (1.26) | 34 (0.58) | 13 (1.27) | 28 (3.74) |
| A target of 3 ms, and 3% growth in a round, not 12.5% | 1.2 (4.0) | 13 (1.38) | 24 (0.58) | 3.4 (0.72) | 21 (3.75) |

The overshoot came from growth, not from the target. Slower growth then lost against 2% of random loss, so a camera's loss gain
is a third.

Input is still delayed by two to three segments on an upstream that the camera fills: one takes 4.8 ms at 2 Mbps. Smaller segments
would cut that, but each has 170 bytes of headers, and the pacer counts segments and not bytes.
