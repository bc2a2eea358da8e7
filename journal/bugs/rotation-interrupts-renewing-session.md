# A short overlap stopped sessions that renew on request

- **Found by:** an independent test of session control.
- **Symptom:** With an overlap of 6 s and 12-hour tokens, the first `handle_token_expiring` came after the key had retired, when
  no renewal is possible.
- **Cause:** Endpoints asked only at half-life or after a refusal.
- **Fix:** If a token's key will retire before the token expires, the gateway sends a copy of the token with a lifetime of 0, and
  again whenever the remaining overlap has halved. The endpoint then asks for a token. Release 0.2.0 ignores the copy.
- **Cost:** After such a rotation, every end asks its broker at once. The default overlap causes no request.
- **Test:** `AdmissionTest.RequestsRenewalsUntilItHasATokenOfTheNewKey`.
