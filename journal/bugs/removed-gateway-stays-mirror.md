# A gateway that was removed from the list stayed the mirror

**Found by.** Independent test of the operator's tools.

**How it showed.** The mirror was drained and removed, but kept running. After the loss of the session's host and both ends, the ledger had
none of its 796,368 video bytes, with exit code 0. They were in the removed gateway's SQLite file.

**Cause.** `MirrorSender` chose again only after a failure.

**Fix.** Before each update, it replaces a mirror that is no longer a member. Without another candidate it keeps that one, because a lapsed
etcd lease also removes a member.

**Cost.** One copy of the members' ids every 75 ms.

**Test.** `LedgerCopiesTest.AnotherGatewayReplacesAMirrorThatLeftTheFleet`.
