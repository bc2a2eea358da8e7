# A gateway discarded a renewed token that added or omitted the account

- **Found by:** an independent test of the C API.
- **Symptom:** `vuora_renew_token` succeeded, but the connections closed at the old token's expiry, and the picture stopped for up to 2 s.
- **Cause:** The endpoint and a new connection accept an empty account, whereas a renewal required equal ones.
- **Fix:** A renewal has the rule of a new connection.
- **Cost:** None.
- **Test:** `AdmissionTest.AcceptsRenewalThatAddsOrOmitsTheAccount`.
