# Seeded fault search

## Design

Most failover faults need two or three events close together, not many sessions. So a seed has at most 9 sessions and
up to 6 events, with log-uniform gaps. It costs 0.11 CPU-seconds (user plus system time of 1,000 seeds, on a busy 8-core
VM). Each seed runs in a forked process, so that a crash or an endless loop names its seed.

The first generator drew forced keyframes of up to 500 KB on any link. Three of its first 100 seeds failed because a
keyframe could not cross the link, which promise 5 counts as a failure by definition. The generator now limits the size,
and gives 30% of seeds a 10 Gbps uplink. That changed every seed's meaning, so the first version's failing seeds are not
tests. A checksum test now guards the draws.

## Failure rate

| Stage | Seeds | Failed |
| --- | --- | --- |
| First run, first generator | 1 to 100 | 35 |
| True loss reasons, drain within a second | 1 to 600 | 156, of which 140 on the pacing rate |
| Pacing from measured capacity only; the estimate survives a desktop restart | 1 to 800 | 31 |
| Estimator changes for slow uplinks and jitter | 1 to 1,000 | 20 |

Fixes were made against these same seeds, so new seeds may fail more often.

## Fixed

| Seeds | Symptom | Root cause |
| --- | --- | --- |
| 100, 154 | `reference_lost` although the reference was decoded | The new gateway cannot know what the old one delivered. The desktop now gives the reason of the move. |
| First generator | `session_moved` or `gateway_failed` after a client restart | A closed connection was taken for a move or a gateway failure. |
| 76, 88, 183, 227 | A resume up to 3 s after a drain | Moves were spread over 3 s. |
| 46, 50, 62, 85, 102 | Pacing at 2.5 times a correct estimate | The assumed initial 30 Mbps entered the peak capacity. The first guess, the link model's 1 ms chunks, was wrong: 72 of 300 seeds failed with and without them. |
| 103, 116 | Pacing at 33.6 Mbps after a desktop restart | Only the desktop carried the path estimate. |
| 96, 1576 | Ledger records lost when a session ended soon after a kill | Records were not handed over at the close. |
| 77, 1094, 11782 | One standby echo missing after a host loss | A standby's record left the host only every 200 ms. |
| 254 | `network_loss` with no drop | The client closed its record before a reordered datagram arrived. |
| 335, 348, 576 | A keyframe that fits was `keyframe_too_large` | The verdict included the link's transient queue delay. |
| 103, 158 | The first keyframe was too large | Its budget assumed 30 Mbps on an unmeasured path. |
| 387, 404, 660, 763 | No resume after a cut on the desktops' side | Once standbys were dialled later, the desktop had no way to tell the client where to go. |
| 145, 159, 390, 1481; 253, 276, 298; 395, 1614 | Wrong verdicts | The checker required fates that only a killed client knew, required a drop for a datagram held at a reset, and judged overlapping faults singly. |
| 1414 | Wrong verdict | The simulator ended overlapping restarts with the first one, unlike its own `events` table. |
| 580, 743, 776 | 2 to 18 small datagrams too many as `network_loss` | The client refused datagrams that arrived over 400 ms late, after a partition. It now counts them and ignores their payload. |
| 93 | One frame `network_loss` with no drop | The `late` notice overtook a reordered fragment. The outcome now waits for the reordering window. |
| 11991 | Four standby datagrams missing after a wipe | The client queued a silent standby's record only after it had closed every other link. |
| 417 | A keyframe that fits was `keyframe_too_large` | A train that spanned a NAT rebinding cut the estimate from 4.4 to 1.6 Mbps. A path challenge now ends the train. |
| 111834, 111851 | A whole connection missing from the ledger | Its closed record was corrupted in the log before its upload. The upload now falls back to a cache in memory. |
| 110954 | 10 frames without an outcome | The client restarted just as the desktop closed after a move. The desktop now keeps looking for it while interrupted frames are unconfirmed. `SessionEnd` itself is still not acknowledged. |
| 114026 | 8 frames without an outcome | The desktop was killed, and the closing client ignored the `late` notices on the gateway's stream. |
| 113577 | One frame `late` at an age of 175 ms | Only a gap adjacent to the frame's received fragments counted as a loss. |

Seeds 934, 1461, 1475 and 1794 reported a wrong loss reason, and passed after changes to the loss notices. Those changes
also shifted the timing, so the seeds do not prove a fix.

## Open

| Seeds | Failure | What is known |
| --- | --- | --- |
| 110698, 115454 | 35 and 37 datagrams missing from a `may_lack_tail` row | A partitioned gateway lost its disk. In 110698 the desktop, which held the checkpoint, was killed too. In 115454 they are probably control datagrams, which the replication window does not stop. |
| 112594 | 11 frames without an outcome | The frames never reached a gateway, and the desktop was killed and stayed down past the session's end. |
| 51, 173, 273, 412, 430, 717, 734 | A share over 10% too low; 10.2 to 11.2% in the first failing window | Non-adaptive encoders that overload a share of 4 to 8 Mbps. The root cause is not established. |
| 15, 95, 128, 144, 163, 449, 688 | Pacing at 1.3 to 1.9 times the link | Five have an uplink of at most 28 Mbps, where a turn is one datagram and trains rarely form. 163 and 449 are not diagnosed. |
