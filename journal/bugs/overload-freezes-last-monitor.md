# In an overload, the last monitor's keyframe was always late

**Found by.** An independent test of the core under load

**How it showed.** With two monitors that ignore targets and a link that fell from 8 to 4 Mbps, the second showed nothing for
14 of 15 s.

**Cause.** Its keyframe waited for the previous answer, for queued deltas and for the first monitor's keyframe.

**Fix.** The next grant waits until the answer has been sent, and an overloaded flow's answer replaces its queue.

**Cost.** None for one monitor.

**Test.** `FrameQueueTest.AnswerOfOverloadedMonitorsWaitsForNoDelta`.
