# A session on a silent gateway misses a free slot (open)

**Found by.** Independent test of the rate and slot fixes

**How it showed.** In a full fleet of six, it took a freed slot 5.5 to 8.2 s late, and never reported `fleet_full`.

**Cause.** `Placement` watches full gateways only without a primary, and a silent one stays the primary.

**Fix.** None. It was found too late for an attempt. Watching while the move cause is `gateway_silent` is left to try.

**Test.** `GatewaySearchTest.KnownBugSessionOnASilentGatewayUsesAFreeSlotLate`
