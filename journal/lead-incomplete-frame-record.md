# One `frame_record` was incomplete without a crash (not reproduced)

**Found by.** The [last check of clients' records](final-record-check.md)

**How it showed.** One row's `frame_record` was not `complete` after service and gateway faults, although no end had been killed. The record was not kept.

**Attempts.** Two repetitions with its seed, and four with new seeds and more ends and revocations of sessions, had no such row. Neither had 700
closes on the virtual clock, each with one or two of three gateways cut, reset or refusing.

**Possible cause.** [The ledger](../docs/ledger.md) documents `may_lack_tail` until the client has handed over its final counts. A client that closes while
it reaches no gateway cannot do that, and the load restarts the whole fleet while it ends sessions. That this caused the row is not shown.
