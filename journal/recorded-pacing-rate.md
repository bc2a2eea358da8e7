# The pacing rate in the `sends` table

Promise 3 bounds a flow's bursts by its pacing rate, and that rate by its link. The table has one row per frame, but probes also
leave between frames and after the last one. A row that is too low shows a false burst, and one that is too high a false rate.

| What a row holds | Result |
| --- | --- |
| Every rate that was set since the previous frame | After an outage, rates that were seconds old: seeds 1004000076, 1004000881 and 1004001770. Probes after the last frame had no row, and showed as bursts of 12.9 ms. |
| The rates used in the last 500 ms. A probe also raises the previous frame's row. | Fixed those three. In 2 of 16,000 seeds, a probe on a link that had become faster raised a frame from before the change. |
| The same, and the next frame takes that back if it comes within 500 ms | Fixed one of the two. But 8 of 70 real runs showed bursts of up to 6.55 ms. |
| **The same, and a row starts at the rate of the previous burst** | I had dropped this. A real burst reaches the relay microseconds after its `last_send_ns`, so the next row judges it. The simulator cannot show that. |

A link that becomes faster during a pause of over 500 ms can still raise the earlier frame's row.

## Tunnels

Three of those eight runs used the TCP tunnel. The relay stopped reading while its modelled window was full, and the kernel gives
all waiting segments one timestamp. TCP's own pacing and windows also move bursts together. These are real runs of 8 s with the
tunnelled groups of those three scenarios and keyframes of 3 MB, on an 8-core VM:

| Change | Longest burst | Arrivals over 5 ms |
| --- | --- | --- |
| None | 5.11 ms | 78 |
| The relay reads 1 MB ahead of the window | 5.07 ms | 6 |
| A tunnel's bursts are also 2 ms in place of 4 | 3.36 and 3.80 ms | 0 |

With all of these, the eight real runs that had failed passed once each. Computed from `wire` and `sends` alone, with the highest rate
of the frames in the previous 250 ms and the next one, their longest burst was 3.91 ms.
