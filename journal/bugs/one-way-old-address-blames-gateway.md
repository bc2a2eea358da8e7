# An old address that only receives blames the gateway

**Found by.** Independent test of the [fix for VPN reconnections](vpn-reconnect-freezes-picture.md)

**How it showed.** A client's old address still received but could no longer send. Its session left a healthy gateway as `client_report`.

**Cause.** From the code: `AddressChangeDetector` starts only when nothing arrives.

**Open.** No fix was tried, and there is no test.
