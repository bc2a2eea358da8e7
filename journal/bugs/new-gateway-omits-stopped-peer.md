# A new or wiped gateway omitted a stopped one

- Found by: an independent test of the operator's tools.
- Symptom: It reported 0 bytes with exit code 0.
- Cause: Only a local file listed the gateways that had left etcd.
- Fix: A gateway with records stores its addresses under `ledger_peers/ID` in etcd, without a lease.
- Cost: One more key for each gateway, which its retirement must delete.
- Test: `test_new_gateway_names_a_host_that_left_before_it_joined`.
