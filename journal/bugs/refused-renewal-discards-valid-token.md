# A renewal that gateways refuse discarded the valid token

- **Found by:** an independent test of the C API.
- **Symptom:** After `vuora_renew_token` with a token of an unknown key, the next failovers ended the session, with no request for
  another token.
- **Cause:** The endpoint cannot verify a token, and replaced the previous one at once.
- **Fix:** It keeps the previous token until a gateway answers the new one with a resumption token. After a refused dial it
  changes to the other token, and asks the application within a minute.
- **Cost:** None.
- **Test:** `TokenHolderTest.KeepsThePreviousTokenUntilAGatewayAcceptsTheRenewedOne`.
