# Running sessions keep dialling a full fleet (open)

**Found by.** Independent test of the clients

**How it showed.** Six sessions on six full gateways opened 108 connections in 30 s. The cost in a large fleet was not measured.

**Cause.** A full gateway is no standby, so the desktop walks the whole ranking and asks each gateway again after 10 s. The client follows its dials.

**Fix.** None was tried, because it was found too late. A longer back-off would also delay the standby once a slot is free.

**Test.** `GatewaySearchTest.KnownBugRunningSessionKeepsDiallingAFullFleet`
