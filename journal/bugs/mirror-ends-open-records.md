# A mirror that was cut off archived running connections as ended

- **Found by:** an independent test of the ledger's mirror.
- **Symptom:** After the mirror was unreachable for 3 s, `vuora ledger --archive` showed a running connection as `may_lack_tail`,
  with its datagrams in flight as dropped, until the gateway's next upload, within 80 s. The default query was right.
- **Cause:** `RecordMirror::take_orphaned_entries` marks its copies `interrupted` after 2 s of silence, and they outranked the
  gateway's older `live` entries.
- **Fix:** A gateway notices the loss of its mirror after 1 s. It then logs and uploads a new entry of each open connection, with a
  version above that of every copy so far. The offset applies to every later `live` entry, also the next mirror's, until `sent` grows.
- **Failed attempt:** The first fix waited for the record's next change, so an idle record stayed `may_lack_tail`. Its test had been
  given a change after the cut, which a review noticed. The original test is back. Its fixture now reports the cut, as `MirrorSender` does.
- **Cost:** One entry for each open connection after a mirror's failure, at most every 5 s. If the host is lost before the connection
  sends again, a desktop's copy does not outrank that entry, so only a mirror's copy ends it within 3 minutes.
- **Rejected:** A copy that stays `live` would show a lost host's connections as open for 3 minutes, and retention would never
  delete it.
- **Limits:** While a gateway reaches neither its mirror nor the archive, the archive cannot tell it from a lost host. A second
  failure within 5 s shows until that interval ends.
- **Tests:** `PeerLedgerTest.ConnectionStaysOpenAfterItsMirrorWasCutOff`, `.ArchivedConnectionStaysOpenAfterItsMirrorWasCutOff`,
  `.HostLossAfterAMirrorInterruptionEndsTheConnectionWithItsLastCount`, `.RepeatedMirrorInterruptionsAddOneEntryEveryFiveSeconds`
  and `LedgerCopiesTest.AnotherGatewayReplacesAFailedMirror`.
