# Frozen pictures in the widest search range

Searches from seed 2000000000000 failed `picture_age`, `session_start`, `resume_time` or `failover_cause` in 24 of 3,000
seeds. The frame timelines of 21 failing seeds from earlier searches show four causes. Seeds of six digits below omit
the prefix 2000000.

## Causes

1. **A hidden MTU black hole** (2017820, 020282, 100460, 101428). Losses of large datagrams counted only while the
   queue delay was under 1 ms plus jitter. Cross traffic, a longer route or a slewed client clock keeps the measured
   delay higher, so the sender kept its datagram size and lost every frame for 2 to 6 s.
2. **Probing on a distant path** (001778, 100767, 100774, and in part 020250, 101033). Each probe train takes a round
   trip, but frames start after 500 ms. Until probing ends they leave at the probes' pacing rate, 60 Mbps or more, and
   overflow a policer, a shaper or a short shared queue.
3. **An encoder that ignores targets, behind cross traffic** (030087, and by its timeline 001631). The probes meet a
   full queue and prove only 1.2 Mbps of a 24 Mbps link. Delay then cuts the share limit further, and no 30 KB keyframe
   meets its deadline.
4. **A gray failure of a gateway with one to three sessions** (001246, 001726, 001738, 100021, 100633, 300032). The
   sessions move late or never. The cause is not confirmed; the health means have few samples there.

Not diagnosed: 300027 and 100002 (shared links, where the pacing rate jumps back to the peak rate), 300090, 050110,
`keyframe_size` and `failover_cause`.

## Options

Each row ran the 3,000 seeds from 2000000080000 on a 32-core VM, on top of 06f9e22.

| Change | Failed seeds | `picture_age` | Diagnosed seeds that it fixes |
| --- | --- | --- | --- |
| None | 225 | 10 | |
| Black hole after three reports of losses sent over 200 ms, at any queue delay | 225 | 10 | All four of cause 1; 001327 starts to fail |
| One probe train above 300 ms of round trip, for encoders that obey targets | 220 | 8 | 001778, 100767, 100774 |

The black hole rule fixes its cause, but gains nothing measurable on fresh seeds: two `picture_age` seeds pass and two
others fail. The single train is not adopted, because its cost to the start-up rate of distant sessions is not measured.

These ran only on 26 logged seeds:

- Pacing frames at 1.2 times the content rate, and at least 4 Mbps, while probing fixed none.
- A first keyframe budget for 1 Mbps instead of 4 Mbps fixed one and broke one.
- For cause 3, twice the proven rate after probes behind a queue, with no delay cut under 3 Mbps, fixed 030087.

That last change and both rows of the table together left 139 of 2,000 fresh seeds failing, as before, with
`picture_age` in 7 instead of 5 and `link_rate` in 8 instead of 6. It is not adopted.
