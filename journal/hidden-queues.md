# Queues that the client's clock could not see

In 1,000 fault-search seeds from 2,000,000,300,000, 23 showed a frame after its deadline and 2 called a frame `late` too
early. Logs of every echo gave two causes. A session that starts behind a standing queue takes it for distance. And a
slew that moves the offset upwards behind a downstream queue looks like an upstream queue, which delays no frame.

Neither can be decided from one echo, so both fixes use the shape of the series. A queue varies and a distance does not.
A slew has a constant rate and a queue does not.

| Step | Result |
| --- | --- |
| Suspect 16 times the mean round trip's excess over its minimum; follow any slow rise of the upstream delay | 17 failing seeds of a fixed list became 7. The two were measured together. |
| Trust a steady round trip only after 2 s; carry a slew across a route change | 3 of that list. A download's queue is steady for half a second after each loss. |
| Suspect a flat 75 ms in a session's first 3 s, because an overflowing queue is nearly constant | Fixed starts on shared links, but frames on a clean link were `late` too early after a shorter route. Replaced by a higher factor for those 3 s. |
| The 1,000 seeds, and 2,000 of the first range | Shown too late: 23 to 4. `late` too early: 2 to 10, and 4 in the first range. The list had no thin upstream, whose brief queues passed for slews. |
| Confirm a slew by two equal rates or by chrony's; do not add its prediction to the margin | 6 of those 14 seeds pass. |
| Discount the slew's distortion of the round trip | No slewed seed passed. Removed. |

A desktop kept its best bound on the gateway's clock while the gateway's stalls hid a slew, and a datagram left at 258 ms.
It now drops a bound that a slew could have invalidated. Dropping it only after a delayed request brought the failure back.

Two kinds remain. A standing queue that is constant from the first echo, or longer than the 125 ms by which `late` may be
early, still lets a few early frames through up to 35 ms late (seeds 2000000000307 and 2000000020465). A slew together with
a route change, holds or a long path still makes frames `late` too early (2000000100848 and 2000000300739).

## Distant clients

The audit then failed `reason_late` in 166 of 403 cases: on kernel links of 150 and 300 ms, a little jitter cut the deadline to
121 ms. The simulator's checker tolerates that much, so it had shown little. The suspicion now applies only below a round trip
of 200 ms. The next audit had no such case. In 5,000 seeds from 2,000,087,000,000, `true_reason` fell from 25 seeds to 15,
and `show_deadline` rose from 15 to 18. Removing the suspicion altogether was not tried on these seeds.

## Two ledger shortfalls

Seed 111834 looked like the result of its corrupted log, but the cause was the disk's failure afterwards. A closed record
had reached the log and not yet the archive, and the uploader used its cache for damaged bytes but not for a failed read.
The seed had already stopped failing through other changes of timing, so a unit test reproduces the sequence.

Seed 414187 lacks one echo, sent 102 ms before its host was wiped. The desktop was down and the client was killed before
reading it, so no end could hold a copy. The record is marked incomplete. Only a copy on another gateway would close this.
