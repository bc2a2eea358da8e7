# A token that added or omitted the account cleared the state file

- **Found by:** an independent test of the C API, from reading the code.
- **Symptom:** A restart with such a token and the same `state_file` lost its ledger records and its frame index.
- **Cause:** The file is cleared for another account, and an empty account counted as another one.
- **Fix:** An empty account matches any, as at a gateway. The file keeps the first name that it sees.
- **Cost:** None. The default file's name still depends on the account.
- **Test:** `StateFileTest.TokenThatAddsOrOmitsTheAccountInheritsTheRecords`.
