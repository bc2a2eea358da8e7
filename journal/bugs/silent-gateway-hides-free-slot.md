# A session on a silent gateway missed a free slot

**Found by.** Independent test of the rate and slot fixes

**How it showed.** In a full fleet of six, it took a freed slot 5.5 to 8.2 s late. So did a session whose client was cut off from its
gateway.

**Cause.** `Placement` watched full gateways only without a primary, and a failed one stays the primary until there is a destination.

**Fix.** It also watches them during a failover, whenever no gateway is viable. A slot that the client cannot reach does not count.

**Cost.** Up to six more streams for each such desktop. It still reports `fleet_full` only once its primary's connection has ended, because
until then it has a slot there.

**Tests.** `GatewaySearchTest.SessionOnASilentGatewayUsesAFreeSlotAtOnce`, `SessionWhoseClientLosesItsGatewayUsesAFreeSlotAtOnce`
