# The first rate target ignored the token's limit

**Found by.** An independent test of the core under load

**How it showed.** After each move, a session with `max_mbps` 1 was told 26.5 Mbps for 20 to 60 ms, and lost the frames that
obeyed it.

**Cause.** The flow learned its limit after it had sent its first target.

**Fix.** The flow is created with its limit.

**Cost.** None.

**Test.** `VideoFlowTest.FirstTargetIsUnderTokenLimit`.
