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

That request now exists. On paths with 80 ms of one-way delay, each repeated keyframe then waited up to 90 ms behind its
predecessor's deltas and was late too. It now replaces them.

## When is a keyframe too large?

The gateway knows only an estimate of the link. `check` knows the true capacity, and now rejects the reason when that could
carry the keyframe. Counts are scenarios with a false verdict, of 300 with slow, shared or traced random links.

| Rule | False verdicts |
| --- | --- |
| Assume at least 4 Mbps for 3 to 6 s after a fade, and call a keyframe within its budget `shed` | Not counted. It hid true verdicts from `keyframe_size`, which an audit rejected. |
| Trust the estimate | 11. Beside a download it fell to 0.4 Mbps of a 2 Mbps share, and after a fade it stayed low for seconds. |
| **Trust a fallen estimate only while the flow's own queue confirms it** | 2, with the peak of 3 to 6 s. The peak now lasts 10 to 20 s. |

The fault search added three cases with no evidence: a keyframe that had waited in the queue (seed 1002665), one that was still
raising the estimate (1010366), and one whose data had all left (1023685). Forced keyframes of 1 to 4 MB added a fourth: the
estimate of a fast link is only a lower bound. A collapsed estimate together with a queue still gives a false verdict.

A wrong guess: `keyframe_size` briefly exempted links under 4 Mbps, since promise 5 holds "down to" that rate. An audit showed a
screen that froze for 15 s with exit code 0. The promise's last sentence has no condition, and the exemption was reverted.

Of 3,162 generated scenarios with harsh links, 67 had a false verdict. Nearly all had an encoder that ignores budgets, and 48 a
download beside which the estimate fell to a few Mbps.

| Added rule | Of those 67, still false | Verdicts in 6 s for five sessions on 4 Mbps links, where it is true |
| --- | --- | --- |
| The carried capacity counts as a peak, and a tunnel's delay confirms nothing | 52 | 30 before any of these |
| **The path is measured, and a granted keyframe needs the same result twice at a settled rate** | 39 | 25 |
| No verdict for 15 s after a queue that the flow did not cause | 21 | 0, so it was removed |

Other changes to the transport came between the first row and the second. Of the 39, 31 have a download. They need a better estimate.

## Which fault explains a loss?

`gateway_failed` used to pass after a 40 ms stall, for frames on the healthy next gateway, and for a fault of any gateway that
the session had ever used. It now needs a fault of the gateway that had the frame. That exposed one false reason, in about 1 of
15,000 seeds (7002718): a dead client's frames became `gateway_failed` if its gateway drained afterwards.

## Closing without a client

The desktop searched for 8 s. A gateway could keep `SessionEnd` for a client that returns, but a new client with the same session
id would then be told that its session had ended. The search now ends after 3 s in which gateways answer and none has the
client. The cost: a client that returns 3 to 8 s after the close no longer gets its last outcomes.

## Outcomes and state files across instances

A session's first client gets outcomes from its first activation,
and a later one from its own start, unless later frames had been sent to its predecessor. A client that was offline during
its replacement or the desktop's close gets its last outcomes, and `CLOSED`, when it returns. After a close, it first searches
for a reopened desktop for 2 s.

- A 32 KiB state file keeps a session's traffic counts through a crash. A blocked disk delays the session by
  at most 50 ms, and a damaged file does not stop it. While the disk
  lags, Linux keeps a copy in `/dev/shm/vuora-state-*` for a restart; on Windows, a crash then loses the newest counts and indexes.
- It is in `$XDG_STATE_HOME/vuora` or `~/.local/state/vuora`. A restart with the same session and account finds
  it by the token or any known gateway address. Otherwise it takes only the counts, once a gateway lists such an address or has the same cluster key.
  Set `state_file` if every address may change, or that directory is read-only or temporary. The file is removed once its records are stored and a desktop's client has confirmed the last
  frame or its close; a default one also when the clock and the tokens make it 30 days old and 1,024 newer ones exist.
- A desktop's file keeps its next frame index. Without it, frames before the first grant repeat indexes. Submitting so early beside a running
  predecessor leaves that 512 indexes, and the unused ones become `encoder_skipped`. Its later frames fail with `VUORA_ERROR_CLOSED`,
  or on Windows are `encoder_skipped` if they reach no gateway.
- An end that opens beside a running one takes over its file at admission. Until then a `.held` link keeps that file for a restart,
  and until a desktop is active a `.predecessor` link lets a restart continue after both desktops' indexes. On Windows, the running end's close removes that file.
