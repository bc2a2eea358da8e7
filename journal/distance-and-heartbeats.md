# Distance, and the cost of heartbeats

## Problem

Timeouts counted from the sending of a heartbeat, so a 600 ms round trip caused moves without a fault. At 150 ms one way,
a resume missed 2 s. Heartbeats alone cost a static session about 65 messages a second. Figures are simulated.

## Heartbeats

Each heartbeat now says when its echo is due. The client asks for an echo four times a second, the checkpoint follows each echo,
and the desktop answers that. Promise 4 needs a checkpoint after every datagram, so four messages a cycle is the minimum.
Ten cycles a second would detect a failure 75 ms sooner on average, at 2.5 times the cost.

I first overlooked the empty ticks: each was a loss notice on both hops, 52 kbps in all. They now go once a second over the
client's stream, which needs no repetition. A static screen receives 5 kbps, standby included.

## Resume at 4 Mbps, 2% loss and 150 ms

| Change | Gain |
| --- | --- |
| Frames do not wait for the client to confirm the epoch | Only about 100 ms, because the keyframe waited at the client for the loss notices, and was often late. I blamed missing parity first. |
| Nor do the notices | The rest of the round trip |
| The first datagram follows the Hello, not the Welcome | One of five round trips of a new connection |
| Dial after two lost echoes | Not enough: 14 of 40 sessions missed 2 s when two of three gateways died. |
| **A second standby** | None missed, and the worst took 1.11 s. It costs a distant client 2 kbps. |
| Two dials at once, and no growing back-off | When the only gateway restarts, 0 or 1 of 40 miss 2 s, from 14. |

Trusting the TCP peer's address in place of the path challenge would save another round trip. It was not built, because
a client could then aim video at another port behind its NAT.
