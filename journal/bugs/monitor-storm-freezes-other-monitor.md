# A storm on one monitor froze the other

**Found by.** An independent test of the core under load

**How it showed.** With ten 300 KB keyframes a second on one monitor and a 20 Mbps link, the other monitor showed nothing for
9.5 of 10 s.

**Cause.** In an overload, each keyframe replaced the whole queue. The gateway then withheld every grant, because it took the
storm's keyframes for a recovery of the flow.

**Fix.** With several chains, a keyframe replaces only earlier keyframes of about its size, and is shed if it would make the
others' frames expire. A chain that the newest keyframe does not recover gets a grant during a storm. Both monitors' longest
gap is 0.16 s.

**Cost.** In that storm, three of ten keyframes are shed. One monitor is unaffected.

**Test.** `FrameQueueTest.StormOnOneMonitorKeepsTheOtherMonitorsFrames`,
`KeyframeAdmissionTest.GrantsDuringStormIfAnotherChainIsBroken`.

**Failed attempt.** A grant for any undecodable chain, also the storm's own, gave 37 grants in 10 s and gaps of 0.56 s.
