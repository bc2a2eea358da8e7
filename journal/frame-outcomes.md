# Frame outcomes: who decides that a frame is lost or late

Figures are from `vuora simulate`, one seed each, unless marked as real.

## The reason for a missing frame

Outcomes are in index order, so a recovery frame cannot be shown until each earlier frame has a reason. The gateway's
notices travel in datagrams, which get lost. The gateway had no verdict for a frame that it sent and never heard of again.

| Option | False reasons: 300 ms stalls at up to 5% loss | False reasons: 3 s Wi-Fi holds and LTE traces |
| --- | --- | --- |
| The client waits 150 ms for a notice, then says `network_loss` | 12 of 149,923 | 2,390 of 108,000 |
| **The gateway also sends a notice for each frame that expired unacknowledged, and the client has no timer** | 0 | 0 |

The wrong guess was that a notice sent just before the recovery frame, and repeated each retransmission timeout, would
arrive in time. After an outage the recovery frame was already 225 ms old, so the client judged 158 frames at once. The
chosen design is also less code. Its cost is that a frame can become `late` behind a lost notice, so notices now repeat
every 40 ms at most. The two changes were measured together.

Frames in transit when a client was killed were first reported as `gateway_failed`. The fault search found that, and
`connection_lost` now covers a connection that closes at a working gateway.

## The client's clock

| Option | Result |
| --- | --- |
| The upstream bound alone | Never shows an old frame, but adds the upstream delay to every age. At 125 ms one way, nothing would be shown. Rejected on paper. |
| The bound less half the minimum round trip | Beside three downloads in a 500 ms queue, the minimum itself includes the queue. 43 frames were shown too late, the first at 394 ms. |
| **The same, with the correction reduced by six times the mean downstream excess delay** | None in that run. The factor comes from the sawtooth of loss-based flows, and no other value was tried. |

A queue or asymmetry that is perfectly constant cannot be told from propagation delay.

## A late keyframe after a move

In a real run, a 300 ms stall of the test host made the failover keyframes late. They were decoded, and in the session
examined the picture resumed from a delta after 1.3 s. But 12 of 18 sessions showed no keyframe, which promise 5 requires.

Reporting the late keyframe as undecodable did obtain another one in search seed 497. But the gateway then discarded its
dependents as `reference_lost`, which was false, so the change was reverted. The fix needs a keyframe request that
invalidates no frame.
