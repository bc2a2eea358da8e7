# A replaced client can close its successor's new connection

**Found by.** Independent test of the replaced client's handover

**How it showed.** A successor with a 300 ms round trip and no UDP showed its first frame after 2.83 s instead of 1.88 s.

**Cause.** A gateway prefers the younger client only once it has answered. Since [a replaced client dials for its last
handover](offline-client-lacks-last-outcomes.md), it can arrive in that round trip.

**Fix.** A client that knows of its replacement sends `kReplacedInstanceAge` in its `Hello`. A gateway never attaches that connection. It
answers with `Close`, and accepts records for 5 s. The message's format is unchanged.

**Cost.** None measured. A gateway with 0.2.0 takes that age for the oldest instance, and so still has the bug.

**Remains.** An old client that has missed its replacement is an ordinary contender in that round trip. The successor dials again and wins
(`KnownBugOldClientThatMissedItsReplacementDelaysItsSuccessor`).

**Test.** `ClientReplacementTest.HandoverOfReplacedClientDoesNotDelayItsSuccessor`
