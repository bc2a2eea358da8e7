# Status requests made healthy gateways unreachable

- **Found by:** independent test of the operator's tools.
- **Symptom:** at 120 requests a second in the fleet, revocations failed.
- **Cause:** each request took its own snapshot, at most 100 a second, on the only thread of the peer port.
- **Fix:** concurrent requests share one snapshot, and each peer call has a thread.
- **Cost:** none.
- **Tests:** `test_gateway_process.py::test_concurrent_status_requests_share_snapshots`,
  `PeerChannelTest.AnswersWhileAnotherCallIsBlocked`.
