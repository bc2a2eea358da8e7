# Accounts in the scheduler

## Problem

Shares were by session. In `scenarios/customers.toml`, a customer with 80 storming sessions left the other customer's designers 8.5 of
the 13.4 Mbps that they offer, at a p99 of 61 ms. An account must share as one flow, on all workers together, within 10% in every second.

## Options

| Option | Result |
| --- | --- |
| Scale each session's weight by its account's level | Not built. The levels come from mean demands, which lag a storm's start by 100 to 250 ms. Until then 80 sessions would have the weight of 40 accounts. A quantum of at most 48 KB per weight would be 600 bytes for such a flow. A cap would need a limit for each flow, which delays light frames and wastes what a sibling leaves. |
| A pacer for each account, at its computed share | Not built. It idles the uplink for as long as the shares lag. |
| **Two levels of the same ranking** | Chosen. Every rule for tokens, credit and whole frames holds inside an account unchanged. |

## Design

The scheduler's ranking became `FlowRanking`, and the uplink's virtual time `ServiceClock`. The gateway has one clock, and so has each
`Account`. A worker has one ranking for the flows without a configured account, and one for each account.

- The account's tag is shared by the workers. Their turns only raise it, so a worker's stale copy is a lower bound, and it refreshes only
  the first account of its queue and those that it has changed. An idle account costs nothing.
- A light frame passes the other accounts' backlogs while its account leads virtual time by at most two quanta. Beyond that, it is still
  the first of its account.
- The workers keep tag order within one quantum. For an account that has the whole of 10 Gbps, a flow's 48 KB would be 38 µs, so its quantum
  is the virtual time of the last 20 ms. That also shrinks within 20 ms of a storm's start, long before any mean does.
- Forecasts within an account use its mean share, and not the count of backlogged accounts. With two accounts, that count would halve the
  forecast whenever one designer sends a frame.
- `max_sessions` counts the sessions of every account, configured or not, so a new limit is exact at once.

## Results

Without configured accounts, all tables of `demo`, `weighted` and `failover` are bit-identical.

| `customers.toml`, simulated | Designers' p99, ms | Their shown Mbps | Agents' p99, ms |
| --- | --- | --- | --- |
| By session | 61 | 8.5 | 1.0 |
| By account | 2.5 | 13.4 | 1.0 |

I first gave the cap's bucket 10 ms. A capped account then lost all the time in which it waited for the uplink or a stall, and one got 90% of
its cap. The bucket now holds 45 ms while the account is overloaded, and 15 ms otherwise.

| Seeds 0 to 799 of the account range | Fail, all by `fair_share` |
| --- | --- |
| A bucket of 10 ms | 24 |
| 45 ms while overloaded | 21, of which 9 also fail with their accounts removed |

## Open

- At commit 98e82c0a, the known issues listed 4 of 400 scenarios with accounts as breaking the share.
- Most of those failures are fixed encoders at 4 to 7 Mbps in a second with a 40 ms stall, at 10 to 16%. An error of the account adds to
  that of the flow.
- Keyframes borrow only within their account, so an account of one session gains nothing from whole-frame scheduling.
- Placement and balancing see an account as one flow. They do not move sessions that only their account's share limits.
