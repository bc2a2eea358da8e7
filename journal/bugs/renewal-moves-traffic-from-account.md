# A renewal without the account moved earlier traffic out of that account

- **Found by:** an independent test of the policy fixes.
- **Symptom:** After such a renewal and the loss of a host, the ledger listed the earlier bytes under no account. So it did if
  the desktop's token never had one. `vuora session list --account` omitted a session whose desktop's token had none.
- **Cause:** A handover gets the account of its sender's current token, and a merge took the account of the best record.
- **Fix:** In `merge_entry`, an empty account replaces a name only with the gateway's final record. The SQL archive returns the rows
  that an upload touches, and merges those with one empty account in the gateway, because the record's checksum covers the
  account. A connection keeps its account if a renewal omits it, and a session's status has the account of either end.
  A query for an account and a time range also follows entries without an account, whose connection another store may name.
- **Cost:** An upload also receives each connection's row. It takes one more statement for each 128 rows that it merges.
  Such a query reads the rows without an account in its range.
- **Tests:** `ConnectionHistoryTest.OnlyAFinalRecordRemovesTheAccountInAnyMergeOrder`,
  `SqlArchiveTest.HandoverWithoutAnAccountKeepsThatOfItsConnection`, `.CopiesWithAndWithoutAnAccountMergeAsInMemory`,
  `FleetLedgerTest.RangeOfAnAccountIncludesAHandoverWithoutIt`,
  `AdmissionTest.ConnectionKeepsTheAccountThatARenewalOmits` and `.StatusKeepsTheAccountAfterTheDesktopReconnectsWithoutIt`.
- **Failed attempt:** With the account in the claims, the endpoint would discard resumption tokens, whose claims must equal its own.
- **Rejected:** "The gateway's own entry decides" depends on the merge order, because a merged entry has no field for the origin
  of its account. "A name always wins" would move a connection to the desktop's account at each ordinary close.
- **Limits:** A gateway of release 0.2.0 still overwrites the account in a shared archive.
