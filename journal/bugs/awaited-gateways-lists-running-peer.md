# `awaited_gateways` named peers that answer

**Found by.** An independent test of the operator's tools

**How it showed.** With gateways 2, 3 and 4 of five silent, the status and `policy accept` named 1, 2, 3 and 4.

**Cause.** An isolated gateway listed every peer.

**Fix.** It omits those whose last reconciliation succeeded.

**Cost.** None.

**Test.** `test_side_without_a_majority_does_not_admit_and_a_minority_confirms_nothing`.
