# A replaced client can close its successor's new connection (open)

**Found by.** Independent test of the replaced client's handover

**How it showed.** A successor with a 300 ms round trip and no UDP showed its first frame after 2.83 s instead of 1.88 s.

**Cause.** A gateway prefers the younger client only once it has answered. Since [a replaced client dials for its last
handover](bug-offline-client-lacks-last-outcomes.md), it can arrive in that round trip.

**Fix.** None. It was found too late for an attempt. That change stays, because the lost counts were worse. A `Hello` that asks only for a
handover is left to try.

**Test.** None in the repository.
