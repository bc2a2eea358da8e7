# A later monitor's keyframe cancelled a request

**Found by.** An independent test of the clients

**How it showed.** A decoder failed on its keyframe and asked for another. It got none if the second monitor's keyframe for
the same grant was captured a tick later.

**Cause.** Any keyframe that was captured after the request ended it.

**Fix.** A keyframe within 50 ms of the last one before the request is part of the previous answer.

**Cost.** A request just after a keyframe can cost two grants.

**Test.** `SessionLifecycleTest.LaterMonitorsPartOfPreviousAnswerDoesNotAnswerRequest`.
