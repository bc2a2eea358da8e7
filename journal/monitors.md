# Monitors as streams of one flow

## Problem

Monitors were a convention in the payload. A grant named none, so one loss cost a keyframe on all. The gateway guessed at the chains
from reference distances, and six bugs came from those guesses. A monitor that was static for 1,024 indexes needed a keyframe for a caret.

## Options

| Option | Verdict |
| --- | --- |
| A session for each monitor | Several shares, slots and failovers. Rejected. |
| An index sequence, queue and sequencer for each monitor | No monitor would wait for another's repair or keyframe. It multiplies every notice, position and closing message, and needs a scheduler inside the flow. Not built. |
| The index modulo the monitor count names the monitor | No new field, but a static monitor then skips indexes, and each skip costs a notice. |
| One sequence and queue, with a monitor id in frames, notices and grants | Chosen. |

The id is packed above the reference distance, so the first monitor costs no byte. The gateway allocates the state of monitors only
when a second one opens. A session of one monitor takes the old code.

## Rules

- The client reports its decoder's state for each monitor. One `last_undecodable_index` for all would hide a static monitor's loss behind a
  busy one's.
- A session still has one admission of grants. The monitors that need recovery divide the budget, as many as fit, and the longest wait goes first.
- A recovery frame supersedes only its own monitor's frames. When a frame cannot finish, the monitor with the most queued bytes loses its newest.
- Each monitor's newest frame stays a valid reference after it has left the window of 1,024 indexes.

## What the seeds found

Of the first 400 seeds from 960,000,000,000,000, 25 failed.

| Cause | Seeds | Change |
| --- | --- | --- |
| The checker took a frame that reached no gateway for that of the previous frame's gateway. With several monitors, the previous frame may be another monitor's, which has resumed. | 6 | It looks at the same monitor's previous frame. |
| On 0.5 to 1 Mbps, six monitors at 60 fps need 0.66 Mbps for their smallest frames and headers, and each dropped tick cost a datagram for its notice. | About 12 | The frame rate target keeps frames at 400 bytes or more, and notices of empty ticks go with the next frame. The two were not measured apart. |

Then 7 failed. In four, a new cursor shape of 16 KB needs over 5 s in the 5% that full video leaves of 0.5 Mbps. Two break `pacing_rate`, the most
common failure of the other ranges too. In one, 19 sessions of four monitors start together on 0.7 Mbps each.

## What remains

- A large frame or a repair on one monitor delays the later frames of the others.
- Whole-frame scheduling does not apply to a flow with several monitors.
- A frame that an interruption loses has no monitor at the client.
