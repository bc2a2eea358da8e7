# An isolated gateway admitted revoked tokens for as long as the partition lasted

- **Found by:** a review of the design.
- **Symptom:** A gateway that was cut off from every copy of a revocation issued, renewed and admitted that session's tokens.
- **Cause:** A table that was current once counted as current for ever.
- **Fix:** After about 5 s without a peer or PostgreSQL, a gateway whose calls to two other hosts time out signs no token, and
  opens connections only for resumption tokens. The remaining cases are in [leads-policy.md](leads-policy.md).
- **Cost:** If all other hosts of a fleet of three or more lose power, and there is no PostgreSQL, the last one needs `vuora
  policy accept` for new sessions. Running sessions still move to it.
- **Test:** `test_isolated_gateway_keeps_its_sessions_and_admits_no_others` in `tests/process/test_policy_durability.py`.
