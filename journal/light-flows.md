# Light flows' delay beyond the example storm

## Problem

I had measured the headline figure only on `storm.toml` and `full_gateway.toml`, where it is 1.2 times the access link's
serialization time. Both have a share of 20 Mbps and clean links. In 40 random storms (uplinks of 200 to 1,000 Mbps, shares of 8 to
20 Mbps, three light groups each, a third of them lossy), the geometric mean of the groups' p99 was 4.2 ms, against 0.85 ms of
serialization, and one group in six had over 30 ms. All figures here are simulated. There were two causes.

## A full-screen change ran at the share

A call-center session sends 90 KB every 6 to 11 s. Two lookaheads are 96 KB at a share of 20 Mbps, which hid the problem, but 45 KB
at 9 Mbps. The rest of the frame and the next five frames then waited 40 to 70 ms, for a flow that uses a tenth of its share.

Promise 3 limits a head start only if the flow stays backlogged afterwards. A credit then adds to its first second, and a loan
takes from the next window, so splitting the head start between them halves the error.

The table has geometric means of 30 small gateways with shares of 6 to 20 Mbps. In a third of them a group switches from
`call_center` to an overload, which is the worst case for the share.

| Head start, in lookaheads of 20 ms | Call center p99 / p99.9, ms | Office p99 | Worst share error at a switch |
| --- | --- | --- | --- |
| 2, as before | 13.5 / 62 | 20.2 | 4.7% |
| 4 | 4.1 / 28 | 11.2 | 7.4% |
| 5 | 3.4 / 21 | 9.8 | 9.9% |
| 5, with 30% of the addition as credit | 3.4 / 20 | 10.7 | 9.2% |
| 6 | 3.1 / 18 | 8.4 | 10.7% |
| **5, but not for a new flow or during a stall's debt** | 3.3 / 19 | 9.9 | 5.1% |

My first form took a new flow for a light one, because its mean started at zero. On the 200 small gateways of
[share-errors.md](share-errors.md), 8 broke `fair_share` before, 13 with that form, and 10 with the chosen one. Giving the head start
to every flow under its share cut the video p99 by a third. I rejected it by reasoning: many adaptive flows would spend it together
when a storm starts, at the cost of a few backlogged ones.

### It broke the share at a storm's start

The simulator passed, but real runs of `full_gateway.toml` with 450 storming sessions and 150 KB keyframes (a share of 10 Mbps) all
failed in the storm's first window. Before a storm the share is hundreds of Mbps, so every flow counted as light, and lookaheads and
turns had their largest sizes. Worst share error of six real runs each, on 32 cores:

| Variant | Error |
| --- | --- |
| As above | 11.9 to 13.0% |
| Sizes that follow the number of backlogged flows at once | 9.3 to 13.1% |
| The same without any head start for light flows | 8.4 to 11.3% |
| **Sizes for the share that a storm of half of the flows would leave; the head start only in an overload** | 7.0 to 12.0%; three of six pass |
| The same for a storm of all flows | 6.0 to 12.0% |
| The chosen form, with a flow's lead forgiven beyond 2.5 lookaheads | 6.9 to 11.4% |
| And uncontended service held against a flow for 25 ms (three runs without much steal time) | 6.9 to 10.9% |

The chosen form removed the failures below the share, which were loans being repaid. What remains is a few flows at up to +12% in the
window that starts with the storm. I suspect, without proof, a large frame that was captured just before it: the ideal server sends that
before the window, and the real gateway a few milliseconds later. `full_gateway.toml` itself stays at 5 to 8%.

## Parity assumed independent loss

With bursts of loss, a one-datagram frame and its one or two parity datagrams vanish together, and each such frame holds up a round
trip of later frames. Parity is now sized for a fitted two-state chain. The step from "all that it needs" under 2.5 Mbps to 5% above
became one budget: parity may fill half of the link and of the share, up to 8 Mbps.

| Group | p99 before, ms | With both changes |
| --- | --- | --- |
| Call center, 40 ms one way, 1% loss in bursts of 3 | 80 | 4.5 |
| The same with 2% in bursts of 2 | 89 | 5.0 |
| Idle, 25 ms, 1% reordered | 5.2 | 0.7 |
| Geometric mean of the 40 storms | 4.2 | 2.4 |
| The same for 30 storms that I had not looked at (serialization: 1.1) | 5.0 | 3.1 |

- The cost is bytes: `lossy_agents` send 2.2 Mbps in place of 1.7.
- The frame queue had multiplied each frame by the mean repair ratio, so a lossy light flow's 90 KB counted as 200 KB.
- The budget first took every new flow for a light one too, and `reordered` spent 1.7% on repair, against its limit of 1%.

## Cursor and input

At 2% loss, their p99 was the retransmission: 16.7 and 70 ms. One duplicate after 3 ms, on lossy paths only, makes both 3.1 ms.

## Open

- A path's first loss meets no parity. Parity from the start would cost clean light flows about 6% of `storm.toml`'s uplink.
- An office session at a share under 10 Mbps exceeds that share for 200 ms at a time, and its p99 stays at 10 to 70 ms.
