# A gateway with two keys could not call peers that had only the new one

- **Found by:** An independent test of session control.
- **Symptom:** During the key file's replacement, the last gateway with the old key listed its healthy peers as unreachable. A
  revocation got 503, and SIGTERM abandoned the drain.
- **Cause:** `call_peer` used only the file's first key, which is the old one.
- **Fix:** It tries every key of the file (commit e9a73d6). Using only the last would have broken the replacement's earlier step.
- **Cost:** One more handshake for each key that the peer lacks.
- **Test:** `PeerChannelTest.TriesEveryFileKey`.
