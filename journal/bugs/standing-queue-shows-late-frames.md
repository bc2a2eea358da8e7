# Frames were shown after 250 ms behind a standing queue

- **Found by:** The [frame age study](../frame-age-estimator.md), which took it for undecidable.
- **Symptom:** Behind eight downloads, a restarted client showed frames up to hundreds of milliseconds after their deadline. So did
  a client after a failover, which the study had not tried.
- **Cause:** The session had measured the empty link, and lost that knowledge in four ways.

| Cause | Fix |
| --- | --- |
| A restart forgot the link's state. | The state file keeps it for 60 s. The restarted client does not take a higher round trip for proven distance. |
| A connection passed on only the queue above its own minimum, so the second handover lost the rest. | The state includes the proven queue. |
| Three samples of a standby, one a second, counted as a constant delay, which overrides a measured round trip. | That takes eight buckets, and a variation too small to hide a whole deadline. |
| A round trip of 200 ms was trusted early, even if it was known to be mostly queue. | The rule applies to the round trip without that queue. |

The comparison has 54 simulations: a restart, three failovers, or downloads that start during a restart; 4 or 60 ms one way; a
queue of 195, 280 or 400 ms; three seeds. Before, 30 of them showed 8,967 frames late. After, none does, and no `late` is false.

- **Failed attempt:** Restoring the state like another connection's made five of those runs worse, since the queue had grown meanwhile.
- **Cost:** Behind a queue of 280 or 400 ms, the stale frames had satisfied `resume_time`, `session_start` and `picture_age`, which
  now break more often. A keyframe that waits over 250 ms cannot both be dropped and resume a session; the deadline takes precedence.
  In one run, a queue was replaced by an equally long route during a restart, and frames were falsely `late` for about 3 s.
  A client changes its state file up to four more times a second.
- **Tests:** `StandingQueueTest`, `LinkStateStoreTest`, and in `ClockOffsetTest`, `PassesProvenQueueThroughSuccessiveConnections`
  and `KeepsProvenQueueIfFewSamplesOfStandbyAgree`.

## What remains

A client whose first handshake already waits in the queue has no measurement of the empty link.
`ClockOffsetTest.KnownBugFirstConnectionCannotDistinguishStandingQueueFromDistance` gives it identical timestamps for 4 ms one way
behind a 232 ms queue, and for 120 ms one way without that queue. A frame 40 ms above the minimum has waited 272 ms in the first and
40 ms in the second. Showing it is wrong in one, and `late` is wrong in the other, so neither outcome is always true. Assuming the
whole round trip to be queue would never show a frame late, but would freeze every distant client beside a download, with a false
reason. The client still assumes at most 125 ms, so a longer queue shows frames late, and `late` can be that early.

Seed 31000236 stays a known failure: its route becomes 31 ms shorter behind a queue, 0.7 s into the session, while the client still
suspects its whole round trip. The checker's tolerances for `late` are unchanged.
