# A replaced key with the same id kept its sessions

- **Found by:** an independent test of session control.
- **Symptom:** After a reload of a new key file, whose key also had the id 1, the old key's sessions went on, and got resumption
  tokens of the new key.
- **Cause:** A connection remembered only its key's id.
- **Fix:** `PeerStream` keeps the key, signs only with it, and closes as `key_retired` once the id has another secret. A handshake
  that spans the reload fails. A reload just after a handshake was [fixed later](open-connection-outlives-its-key.md).
- **Cost:** One more key look-up for each connection and second.
- **Test:** `AdmissionTest.ClosesTheSessionsOfAKeyWhoseIdHasANewSecret`.
