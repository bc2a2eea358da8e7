# A client with a reused session id joined the ended desktop

- **Found by:** an independent test of session control, under load with peer partitions.
- **Symptom:** a session's primary and standby missed its `end`. Another account's client with a new token for the id replaced
  the old client, saw the old desktop and typed on it. When the partition ended, it was closed as `session_ended`.
- **Cause:** `SessionPeers` joined any two ends with one id, and passed the desktop's close reason to whichever client was attached.
- **Fix:** a token that names an `end` closes every connection to which that end applies. Ends that name different accounts are
  not joined, which covers `--key-file` tokens and issuers that missed the end. A desktop gets no record of another session's client.
- **Cost:** a broker must not give the two ends of a session different accounts. One of them may have none.
- **Test:** `AdmissionTest` in `tests/unit/core/session/gateway/admission_test.cc`.
- **Open:** on a gateway that missed the `end`, a token that does not name it joins the ended session unless the accounts differ.
  `AdmissionTest.KnownBugOfflineTokenFromAfterAMissedEndJoinsTheEndedSession` is expected to fail.
