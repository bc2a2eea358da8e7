# Recorded clips and the C API

## A recording cannot answer a keyframe grant

After a failover, every frame up to the clip's next keyframe is undecodable, whatever the sender does.

| Option | Consequence |
| --- | --- |
| Wait for the next keyframe | Keeps the clip's timing, and is the only choice for a live pipe. x264's default interval is 250 frames, over the 2 s of promise 5. `vuora-media send` does this. |
| Repeat the last keyframe | The output has frames twice, so the clip is no longer played once. Not built. |
| Skip to the next keyframe | Loses the same frames as waiting, but resumes at once. The scenario key `video` does this. Each skipped frame keeps its index. |

Simulated at 50 Mbps with 2% loss and a silent kill, with four clips (H.264 and HEVC, 360p to 1080p, keyframes up to
178 KB) and two seeds each: all five promises held in all eight runs. The failover lost 14 to 30 frames, about 0.5 s, and
the skip 11 to 87 more.

## Which frames are keyframes

libavformat's key flag also marks open-GOP pictures, whose leading frames refer to frames before them. Trusting it could
show corrupt frames after a loss. Accepting only IDR pictures fails the other way: an 8 s clip from x265 with default GOP
structure had one IDR and seven CRA pictures, so it would never resume. A CRA picture is therefore sent as a delta frame,
unless it answers a grant. Then an end-of-sequence NAL unit precedes it, and the decoder discards the leading frames.

## Keeping FFmpeg out of `vuora`

A splitter of our own would need slice and SPS parsing for frame boundaries and rates, and would read no container.
`vuora run` instead calls `vuora-media split` once, and plays the resulting frame file.

## Threads of the C API

With a poll function, an application that stalls in its encoder would also stall its heartbeats. Each session therefore
has a thread. Calls from other threads wait for it instead of queueing: that costs two context switches, but copies no
frame, needs no queue limit, and returns the frame's index.

## Failures

- The typing test first failed with the text visible in the terminal: `xdotool type` sends a newline as Linefeed, a key
  that keyboards lack. The test now presses Return.
- Under qemu-user, a test that decrypted 12 MB took 26 s and outlasted a closed link's 1 s limit. It now counts the
  bytes, and `RecordStreamTest` checks content across partial sends. The transport's simulated-link suites had not
  finished after several minutes with qemu's default CPU model, so `scripts/test-arm64` omits them.
