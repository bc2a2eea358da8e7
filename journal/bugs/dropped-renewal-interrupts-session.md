# A gateway dropped a renewed token whose key it got later

- **Found by:** an independent test of session control.
- **Symptom:** A primary that learned of a rotation 2 s late closed a renewed session at the overlap's end.
- **Cause:** `handle_renewal` discarded a token with an unknown key, or any token during catch-up, and the endpoint sends it only
  once.
- **Fix:** The connection keeps the last such token, and each access check tries it again.
- **Cost:** None.
- **Test:** `AdmissionTest.RequestsRenewalsUntilItHasATokenOfTheNewKey`.
