# A later monitor's keyframe cancelled a request

**Found by.** An independent test of the clients

**How it showed.** A decoder failed on its keyframe and asked for another. It got none if the second monitor's keyframe for
the same grant was captured a tick later.

**Cause.** Any keyframe that was captured after the request ended it.

**Fix.** A keyframe within 50 ms of the last one before the request is part of the previous answer, unless the desktop
announces it with `GrantAnswer`.

**Cost.** With a desktop of release 0.2.0, a request just after a keyframe can cost two grants.

**Test.** `SessionLifecycleTest.LaterMonitorsPartOfPreviousAnswerDoesNotAnswerRequest` and
`RequestJustAfterKeyframeCostsOneGrant`.

**Failed attempt.** Without the announcement, a test of the fix counted 74 to 77 grants for 60 requests.
