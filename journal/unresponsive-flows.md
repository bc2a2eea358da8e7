# A feedback loop for encoders that ignore their target

## Problem

Most `fair_share` failures of the fault search were an encoder with `adaptive = false` on a link slower than its trace. Traces of
the controller's state at each report showed why the gateway did not send.

| Seed | Cause |
| --- | --- |
| 720439, 704174 | After a rebinding or a hold, the flow took its own queue and losses for other traffic's, and paced at 55 to 75% of its link for seconds. |
| 717376 | A route that became 24 ms longer looked like a queue. The estimate fell to a third of the link and stayed. |
| 702097, 900314 | A backlogged flow's estimate grew by only 8% per long train. |
| 701391 | Two flows each paced at the whole shared link, and sent 45% too much. |
| 715430 | Random loss cut the share. |

## Options

- **More rules in the train estimator and the share limiter.** Not built. They set the margins of `access_links.toml`, and they
  assume an encoder that follows them.
- **A separate loop** (chosen), `BacklogController`: the delivery rate is the capacity, and queue delay and overflow loss set the gain.

All runs are simulated. "Link seeds" are the 738 of seeds 1,000,000 to 1,024,999 that have a backlogged flow limited by its link.
A "random scenario" has five links of 2 to 1,000 Mbps, drawn over all link keys. Other changes to the scheduler landed between the
two builds, so the difference is not this loop's alone.

| | Before | After |
| --- | --- | --- |
| Link seeds that break `fair_share` | 56 | 28 |
| Of 200 random scenarios: `fair_share` | 35 | 27 |
| `pacing_rate` | 3 | 0 |
| Their mean smooth seconds; shown Mbps | 85.3%; 4.08 | 85.2%; 4.09 |

Of 600 random scenarios, 76 break `fair_share`: 25 on shared links, 21 behind a queue of under two datagrams, 12 on recorded
capacity traces, 5 at a capacity step, 3 in a tunnel, and 10 others. Four break `pacing_rate`, all with 15 ms of jitter.

## Wrong guesses

The counts are of about 500 single random links, or of about 100 seeds that had failed.

- *The base delay may expire.* The loop's own queue then became the base after 10 s, and the flow sent over 10% too much: 128
  failures, against 103 with no loop. Retaining the base and emptying the queue, with the detection of longer routes, left 85.
- *A longer target queue hides more of the sender's pauses.* 25 ms in place of 12 raised the failing seeds from 30 to 36.
- *A long queue should drain at 60% of the link.* On a shared link, the estimate followed that rate down to 1.1 of 5 Mbps. It
  also breaks the floor of promise 3 by itself.
- *A link with no buffer needs a gain held under 1.* The detection misfired, and held a flow at 26% of its link (seed 2013716).
  Only the floor under the estimate is kept.
- *One slow train refutes the initial guess.* Two datagrams around one hold gave 0.4 Mbps (seed 2008915). It now needs even gaps.
- *The in-flight limit starves a slow flow beside a download.* A wider limit changed nothing. Behind a standing queue, noise could
  lower the estimate but nothing could raise it. Rates proved by arrivals now do, up to 4 Mbps: 0.8 to 1.7 Mbps in place of 0.4.
- *Probes can share one budget.* A late host then spent it before the pacing limit was renewed, so renewals have a reserve.

## Open

- **TCP tunnel with loss** (7 of the 28 seeds have a tunnel; 1001934). A lost retransmission closes TCP's window for 200 ms. No
  sender on one TCP connection can use the link meanwhile.
- **A capacity that doubles** costs 10% of a second after about 110 ms, so no sender that learns of it by feedback passes on a
  longer round trip. On shorter ones, a sender that jumped without proof could.
- **A queue of over 150 ms** (seeds 1006009, 1018996) leaves frames so little time that they are shed. A smaller overshoot at the
  start, and after a fall, would pass.
- **A queue of under two datagrams** drops every second datagram just above the capacity. Exact pacing would pass.
- **Shared links** overshoot when one encoder pauses and returns, because the others have taken its part (seed 1006866).
- Seed 3017968 breaks `pacing_rate`: the first frame after a client's pause records the start-up rate from before the pause.
  Seed 509711 breaks `flow_burst` just after a client's restart. Its cause is not known.
