# An open peer connection outlived its key

- **Found by:** a review of the fix for [distant mirrors](distant-mirror-lags.md).
- **Symptom:** After a reload had removed a key, a gateway kept sending its counts to a connected mirror that had only that key.
- **Cause:** Only the called side checked the key, and not for a connection's first request. It also read the secret after the
  handshake, so a reload between the two credited the connection to the new key with that id. The workers did the same for sessions.
- **Fix:** The handshake's result includes the secret that authenticated it. Both sides compare that with the key file before each message.
- **Cost:** One key derivation for each update and call. A call that spans the removal of its key fails, as its handshake would.
- **Tests:** `MirrorKeyTest.ConnectionEndsWithItsKey` and `AdmissionTest.RefusesAConnectionWhoseKeyWasReplacedJustAfterItsHandshake`.
  No test can reload a key between the acceptor's check and `PeerServer::start_call`, which follow each other on one thread.
