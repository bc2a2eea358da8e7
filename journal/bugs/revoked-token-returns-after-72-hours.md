# A revoked token from a fast clock returned after 72 hours

- **Found by:** an independent test of session control.
- **Symptom:** A token issued 4 days ahead was revoked after a restart, and renewed once the entry was deleted.
- **Cause:** The restart lost the issue time, so the revocation and the expiry horizon preceded it.
- **Fix:** `IssueTimeLog` saves each session's last issue time in `policy/issue_times.v1`. One saved maximum for all sessions was
  rejected: a short step to a distant year would keep every later entry from expiring.
- **Cost:** A background write for each batch of tokens. The issuer's disk has the only copy until another gateway sees the token.
- **Test:** `PolicyStoreTest.RaisesAChangeAboveATokenOfAnEarlierProcess`.
