# A renewal without the account moved earlier traffic out of that account

- **Found by:** an independent test of the policy fixes.
- **Symptom:** After such a renewal and the loss of a host, the ledger listed the earlier bytes under no account.
- **Cause:** Handed-over records got the account of the current token.
- **Partial fix:** A connection keeps its account if a renewal omits it.
- **Cost:** None.
- **Test:** `AdmissionTest.ConnectionKeepsTheAccountThatARenewalOmits`.
- **Failed attempt:** With the account in the claims, the endpoint would discard resumption tokens, whose claims must equal its own.
- **Open:** A connection that opens with the renewed token still hands records over without an account, and the symptom
  still occurs, with SQLite and with PostgreSQL. `AdmissionTest.KnownBugReconnectionLosesTheAccountThatARenewalOmits` shows that cause. A fix must
  keep an empty account from replacing a named one in `merge_entry` and in the SQL archive, whose checksum covers it. Renew with the account to avoid the bug.
