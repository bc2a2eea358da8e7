# Wrong settling times and negative overheads

**Found by.** Independent test of the documented commands.

**How it showed.** `worst_settling_ms` was 6,990 for a static screen and 0 for a link that never returned. `overhead_percent`
was -60.

**Cause.** The settling time iterated over outcomes, so an empty tick was late and a frame with no outcome was timely. An
abandoned frame counted as sent whole.

**Fix.** The settling time iterates over captured frames. The gateway records the unsent part of each frame.

**Cost.** The new value takes the padding of a `sends` row. In runs of earlier releases, an abandoned frame counts as unsent.

**Test.** `SettlingTimeTest.IgnoresEmptyTicksAndCountsFramesWithoutOutcome` and
`CheckTest.CountsOnlyTheSentPartOfAbandonedFrames`.

**Failed attempt.** Counting every abandoned frame as overhead needed no new record, but left a flow that completes no frame
with no payload at all.
