# Gateways that were cut off admitted revoked tokens for as long as the partition lasted

- **Found by:** a review of the design.
- **Symptom:** Gateways that were cut off from every copy of a revocation issued, renewed and admitted that session's tokens.
- **Cause:** A table that was current once counted as current for ever. A first fix covered only a gateway with no answering peer.
- **Fix:** With two or more silent peers and no PostgreSQL, a side needs a majority of the running gateways to admit, and half of them
  to confirm a change. So after about 5 s, no side admits while another confirms. A missing route counts as silence. A gateway that
  does not admit gives no starting gateway a current table.
- **Cost:** If half of the hosts lose power, and there is no PostgreSQL, new sessions need one `vuora policy accept`, and so do
  changes if more than half do. Running sessions still move to the others. While many peers are silent, each gateway makes about 20 calls a second.
- **Remains:** See [leads-policy.md](../leads-policy.md#open).
- **Tests:** `test_isolated_gateway_keeps_its_sessions_and_admits_no_others` in `tests/process/test_policy_durability.py`;
  `test_side_without_a_majority_does_not_admit_and_a_minority_confirms_nothing` and `test_peers_without_a_route_count_as_silent` in
  `tests/process/test_policy_partitions.py`.
