# The weight test raced with load balancing

**Found by.** CI, once

**How it showed.** `test_weight_change_divides_the_uplink_and_survives_a_failover` never saw a byte ratio of 2 on the first
gateway.

**Cause.** The test was wrong. Its two sessions fill one gateway beside an idle one, so one of them moves with the cause
`rebalance` after 4 to 8 s, as it should. The ratio is then 1 for good. The test passed only if one of its first few
measurements was within 15%. Repeating the measurement without the early exit showed the move after 8 s.

**Fix.** The second gateway is stopped while the ratio on the first is measured. The ratios, the tolerance and the kill are
unchanged.

**Cost.** The second gateway now reads the weight from its disk, where it used to have it in memory.

**Test.** The same one.
