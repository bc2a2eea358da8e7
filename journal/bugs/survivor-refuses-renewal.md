# The last answering gateway let its sessions expire

- **Found by:** an independent test of the fixes to session control.
- **Symptom:** With both peers silent, every renewal got 503, and the running session closed as `token_expired`.
- **Cause:** An isolated gateway refused renewals like a starting one.
- **Fix:** It renews the tokens of sessions that are attached to it. A renewal keeps the token's version, so a missed change
  applies once it arrives.
- **Cost:** A session that the rest of the fleet has revoked runs on the isolated gateway for as long as its broker renews it
  there. Each such renewal takes a status snapshot.
- **Test:** `test_isolated_gateway_keeps_its_sessions_and_admits_no_others` in `tests/process/test_policy_durability.py`.
