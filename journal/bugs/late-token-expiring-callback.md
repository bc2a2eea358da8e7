# `handle_token_expiring` ignored a renewed token's age

- **Found by:** an independent test of the C API.
- **Symptom:** A 12 s token that was 5 s old at `vuora_renew_token` got its callback at an age of 11.6 s.
- **Cause:** The renewal took the present as the issue time.
- **Fix:** It subtracts the token's age. The callback still waits one retry interval, or a wall clock that is ahead would cause a
  loop of renewals.
- **Cost:** None.
- **Test:** `TokenHolderTest.CountsTheAgeOfARenewedTokenWithoutRenewingInALoop`.
