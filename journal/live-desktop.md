# The reference desktop: delay, monitors and recording

## Problem

`vuora-media` of 0.3.0 encoded an idle screen at 60 fps, and showed a keystroke 10 ms later than TigerVNC. The guess was that polling the screen caused both.
Capture on damage fixed only the first: on a busy host, one run gave 1% of a core, but 23 ms against 19 before and TigerVNC's 9.5. Each keystroke still
copied, converted, analyzed, converted back and drew the whole screen, and the viewer polled for input every 2 ms.

## Delay

x264 alone, for one changed macroblock on a 720p page of text, on one core:

| Settings | ms |
| --- | --- |
| `superfast` | 3.6 |
| With `mb_info` marking the unchanged macroblocks | 2.8 |
| **And without weighted prediction** | 1.8 |
| And without adaptive quantization, subpixel search or deblocking | 1.9-2.2 |
| `ultrafast`, with `mb_info` | 2.0 |
| A constant quantizer, which has no lookahead and no size limit | 1.6 |

libavcodec does not pass `mb_info` on, so the encoder calls x264 itself. libyuv replaced libswscale, and converts only damaged macroblocks. They are compared
with the previous picture, because programs redraw more than they change.

Each change was then removed alone. These are the medians of three runs of `scripts/benchmark desktop` on a quiet EPYC VM, in ms:

| Build | Loopback, 1080p | 10 Mbps beside video | The video's Mbps during typing |
| --- | --- | --- | --- |
| 0.3.0 | 34-35 | 81-82 | 9.5 |
| **All changes** | 8.0-8.5 | 50 | 4.7-4.8 |
| Without `mb_info` | 8.9 | | |
| The viewer converts and draws all rows, not only the changed ones | 10.0-10.9 | | |
| A small change also refines the rest of the picture | | 61-62 | 5.2-5.3 |
| Frames have no size limit after input | | 64-65 | 8.9-9.0 |

The size limit trades the video's sharpness for 15 ms, so it applies only for 2 s after input. That loss of sharpness is not measured. The conversion and the
removal of polling were not measured apart. Encoding and decoding still take time in proportion to the whole monitor, so TigerVNC, which waits a fixed
time and sends only the rectangle, probably wins above 1080p.

0.3.0 took 56 to 62% of a core on an idle 720p desktop, and 108 to 117% at 1080p. Now both take about 1%, most of it on the library's session thread.

x264 refills its buffer by frames. A film at 30 fps therefore got half of the target, unless frames in between refined pictures that were about to be replaced.
Scaling the maximum rate by each frame's true interval fixes that.

## Where the layout travels

| Option | Verdict |
| --- | --- |
| A reliable channel | It can arrive before or after the frames that it describes, and observers have no channels. |
| A header of our own before each frame | The payload would no longer be a stream that players and `receive` accept. |
| **An SEI message in each keyframe** | Decoders skip it. As text it needs no emulation prevention. A change costs a keyframe on every monitor. |

Resizing is off by default, because its made-up mode would blank a physical screen. One request lists all sizes, so it also adds and removes monitors.

## Recording

| Question | Choice | Rejected |
| --- | --- | --- |
| Container | Matroska, with a cluster synced every 500 ms. It plays without its index. | MP4 has no standard place for the pointer's subtitles. |
| Video | The frames unchanged | Encoding again costs as much as the desktop's own encoder. |
| Sound | Both voices mixed into one track without gaps | Players play one track, and a microphone that starts late would need a new file. |
| Pointer | ASS subtitles at 10 Hz | Drawing it needs an encoder. |
| Seeking | Only to the keyframes that losses and joins cause | A periodic request would blur the watched user's picture each time. |

## The camera

It goes through pipes. libavdevice would open V4L2 directly, but depends on OpenGL, PulseAudio and libavfilter. The desktop gets H.264 and no pictures, so the
agent runs no decoder on a client's bytes.

## Faults found by use

- xterm hides the pointer with a blank cursor whose hotspot lies outside it. SDL refused it, and the wrong shape stayed.
- The sender never sent the cursor's position, although the format was documented.
- The benchmark first counted 11 fps for every build, because the video's frame counter was transparent and the probe read noise.

## Beside TigerVNC

`scripts/benchmark desktop` types 100 keys into an xterm, and times each until the viewer's screen shows it. Both systems stream the same 720p display
and draw without a GPU. Shaped links have a 40 ms round trip. Figures are the ranges of three alternating runs of commit e358a0e5 on 4 cores of an EPYC VM.

| Median; 95th percentile, ms | `vuora-media` | TigerVNC 1.12 |
| --- | --- | --- |
| Loopback | 5.8-5.9; 6.9-7.8 | 9.6-9.9; 10.2-10.6 |
| The same at 1080p | 8.0-8.5; 10.0-10.3 | 9.8-9.9; 10.2-10.4 |
| 50 Mbps, with no or 2% loss | 46; 47-48 | 50-51; 51 |
| 10 Mbps beside a 30 fps video | 50; 66-67 | 181-198; 286-288 |
| The same with 2% loss | 48-50; 67-74 | 208-209; 308-354 |

An idle desktop takes 0.9 to 1.3% of a core, and TigerVNC none. The video keeps 30 fps, against 10 to 13. For 2 s after any input, smaller frames
cut its 9 Mbps to about 5.
