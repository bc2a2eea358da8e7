# A mirror that is cut off archives running connections as ended (open)

- **Found by:** an independent test of the ledger's mirror.
- **Symptom:** After the mirror was unreachable for 3 s, `vuora ledger --archive` shows a running connection as `may_lack_tail`,
  with its datagrams in flight as dropped. By the code, this lasts until the gateway's next upload, within 80 s. The default query is right.
- **Cause:** `RecordMirror::take_orphaned_entries` marks its copies `interrupted` after 2 s of silence, and they outrank the
  gateway's older `live` entries.
- **Fix:** None, and none was tried. A copy that stays `live` would show a lost host's connections as open for 3 minutes, and
  retention would never delete it.
- **Test:** `PeerLedgerTest.KnownBugConnectionStaysOpenAfterItsMirrorWasCutOff`, which is expected to fail.
