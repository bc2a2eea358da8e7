# No session left a gateway that downloads saturated

**Found by.** An independent test of the core under load

**How it showed.** Two video sessions stayed at 2.8 Mbps beside four channel downloads, while another gateway was idle.

**Cause.** The load that balancing compares with the uplink counted only frames.

**Fix.** A session whose channel has a backlog counts with its share.

**Cost.** A gateway that downloads fill takes only sessions that leave a congested one.

**Test.** `test_sessions_leave_a_gateway_that_downloads_saturate`.
