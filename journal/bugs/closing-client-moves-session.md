# A distant client's close was recorded as a move

- **Found by:** An independent test of the C API.
- **Symptom:** The ledger had a second epoch with 20 lost frames.
- **Cause:** The desktop activated the standby, which the client closes a round trip later.
- **Fix:** It activates no gateway for a client that has sent `ClientEnd`.
- **Cost:** None.
- **Test:** `DistantEndTest.ClosingClientCausesNoMove`.
