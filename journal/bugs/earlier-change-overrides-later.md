# Behind two silent gateways, an earlier change overrode a later one

- **Found by:** a review of the fix for [slow clocks](slow-clock-loses-confirmed-change.md).
- **Symptom:** One side of a partition confirmed a change after its clock had stepped forward. A later confirmed weight, end or
  rotation of the other side was lost when the partition ended.
- **Cause:** Wall times were the only evidence of the order.
- **Fix:** A gateway remembers the changes that some peer did not answer. If one is overridden, it asks the peers for how long they
  have held the overriding entry. An age above its own change's proves the order, and it gives its change a later time.
- **Cost:** One thread, and one call to each peer for a batch of overridden changes. The earlier change is in force for up to 2 s.
- **Remains:** The evidence is lost if the later change's gateway restarts first, or every holder of the earlier one does. Two sides
  that share no running clock and exchange no message have nothing else to compare, so only a refusal of every change while two gateways are
  stopped would close that. The API promises a 200 then. `test_change_follows_an_earlier_one_after_its_gateway_restarts` is expected to fail.
- **Test:** `test_change_follows_an_earlier_one_whose_clock_stepped_forward_during_a_partition` in `tests/process/test_policy_partitions.py`.
