# A waiting desktop dialled 12 gateways every 30 s, without end

**Found by.** Independent test of the rate and slot fixes

**How it showed.** Each desktop without a client caused 12 handshakes and 24 audit lines every 30 s.

**Cause.** The [fix for ends that never met](ends-never-meet.md) repeated its wide search at a fixed interval.

**Fix.** After 100 s, the interval is 10 minutes, which is a twentieth of the load. As a cost, a client that reaches none of its four
top-ranked gateways can wait that long. The real case was not run again, and no independent test has tried the fix.

**Test.** `GatewaySearchTest.DesktopThatHasLongAwaitedItsUserStaysWithFourGateways`
