# Two silent etcd followers removed healthy gateways from the fleet

- **Found by:** independent test of the operator's tools.
- **Symptom:** leases expired although five members had a quorum.
- **Cause:** trying two silent members in turn took longer than the lease of 3 s.
- **Fix:** after a failure, the gateway probes the other members at once, and takes one that answers within 300 ms.
- **Cost:** one small request to each member after a failed call.
- **Tests:** `test_blocked_resources.py::test_lease_renewal_skips_silent_etcd_members`.
