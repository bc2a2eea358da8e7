# Making the checker see what users see

## Problem

`check` of 350dc1b judged whether frames were accounted for, not whether anybody saw them. Its exemptions were conditions
inside six checks, and those of the ledger were not counted.

## Result

The same product code, simulated once for each scenario. The old exit codes are those in the scenarios' bug reports.

| Scenario | Smooth | Worst freeze | Old exit | Clauses that fail now |
| --- | --- | --- | --- | --- |
| `dead_link_passes` | 0% | 30 s | 0 | `picture_age` |
| `slow_gateway` | 13% | 10.6 s | 0 | `resume_time`, `picture_age` |
| `idle_late_frame` | 87% | 10 s | 0 | `screen_refresh`, `picture_age` |
| `slow_link_with_call` | 23% | 14 s | 0 | `true_reason`, `picture_age` |
| `branch_office_collapse`, `large_office` | 14%, 17% | 21 s, 14 s | 1 | `fair_share`, `link_rate`, `picture_age` |
| `small_mtu` | 50% | 20 s | 1, only at MTU 1,000 | `session_start`, and `picture_age` at 1,200 too |
| `download_bufferbloat` | 7% | 20.7 s | 0 | None: its 300 ms queue is outside the promise |

The last row is why the verdict's sentence names an exempt picture of over 2 s. `parity_waste`, `shallow_buffer`,
`thin_upstream`, `wifi_power_save` and `rolling_restart_pileup` break no promise and freeze for under 0.5 s. They miss
targets, which the figures show.

## Readings that had to be chosen

- **"Have sent more than its sustained rate for 3 s."** Three continuous seconds would let a sender that oscillates
  escape. Three seconds after the first excess would be stricter than the sentence. The time adds up, until a `set_link`.
- **The first picture.** A limit of 2 s cannot be kept at 300 ms of one-way delay, where the first frame was captured at
  3.2 s. It gets the 5 s of the rule for sessions that never show a frame.
- **Shares of a CPU-limited gateway.** Its true capacity is recorded nowhere, so the fluid server divides, in each step,
  what the gateway did send. That cannot find a gateway that sends too little, so it applies only where the scenario
  limits the gateway. Elsewhere, `gateway_rate` fails the shortfall. Adaptive encoders under a lowered rate have no
  backlog, so that clause also reads the pacing rate that the gateway recorded.
- **Exemptions.** Three went: holds and a restart of both ends for `pacing_rate`, and 2 s after each outage of 250 ms for
  `fair_share`, which the 500 ms floor replaces. Three stay although no sentence names them. After a deep fall in
  capacity, promise 2 forces a pause. Cross traffic leaves no known capacity. A gateway is not told of a `set_uplink`.

## Wrong guesses

- A flag for static ticks made every empty tick of a released run a skipped one. The flag marks skipped ticks instead, and
  an empty tick of a trace with no empty frame is skipped whatever the desktop recorded.
- Ageing a picture only from the next recorded tick passed a desktop that records no ticks while it waits. A test of
  `resume_time` found that. The traces now bound how long a screen can stand still.
- Requiring 240 ms beyond the one-way delay for `late`, with no allowance for clocks, passed every replayed seed. It was
  dropped because it leaves a client no room to be cautious about `show_deadline`, which ten of those seeds broke. The
  allowance is a round trip, up to 125 ms plus the jitter.

## Validity for each session

One short host made a whole run invalid, and a host's CPU shortage excused its gateway. Now only the lateness of a
session's own desktop, client and relays counts, as the exact time and not as whole seconds: one delay of 25 ms in a relay
would otherwise take 5% of a 20 s run. Effects up to 2 s after a delay are excused only in a run that is invalid anyway,
or after a move that 300 ms of lateness caused.
