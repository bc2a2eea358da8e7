# An end never connected if its first 16 addresses were silent

**Found by.** Independent test of the clients

**How it showed.** With 16 silent addresses before a live one in `gateway_addresses`, an end stayed `connect_timeout` for good.

**Cause.** A search holds 16 dials. A back-off counts from the dial's start, so the address of a dial that timed out was dialled again at once.

**Fix.** A seed address whose dial has failed moves behind the other seeds.

**Cost.** None. The order of a fleet's members must be the same at both ends and does not change, so 16 silent top-ranked members still hide the others.

**Test.** `GatewaySearchTest.FailedSeedIsDialledAfterTheOtherSeeds`
