# After a wide search, a waiting desktop dialled no other gateway for 10 s

**Found by.** Independent test of the clients

**How it showed.** The four gateways of a waiting desktop drained or were killed just after its wide search. The first frame took 10 s, beside two healthy gateways.

**Cause.** That search releases its gateways with a back-off of 10 s, and only the start of a search cancelled back-offs.

**Fix.** They are also cancelled when the last gateway with a free slot is lost, in a search that has lasted until its first widening to 16.

**Cost.** One round of dials for each such loss.

**Test.** `GatewaySearchTest.WaitingDesktopReturnsToReleasedGatewaysWhenItsOwnDrain`
