# Static monitors' keyframes superseded each other

**Found by.** An independent test of the clients, and for drains one of the core

**How it showed.** With three static monitors that are captured 8 ms apart and ignore budgets, one stayed blank. A drain of
four monitors cost two keyframes and a second grant.

**Cause.** Only interleaved deltas showed that a flow has several chains. After a planned move, the first keyframe did not
count as an answer, because the desktop had granted it.

**Fix.** If one answer had several keyframes within 50 ms and no storm after them, the next one may too. So may the first one
after a planned move.

**Cost.** Such monitors can need a second request after a start or a failover.

**Test.** `FrameQueueTest.KeepsRepeatedAnswerOfStaticMonitorsThatAreCapturedInTurn` and
`KeepsEveryMonitorsKeyframeAfterPlannedMove`.

**Failed attempt.** Keeping every keyframe that directly follows an answer delayed a single monitor's newer picture.
