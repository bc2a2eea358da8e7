# A host that was lost with both endpoints took up to a minute of counts with it

- **Found by:** the list of known bugs (K1, K2, and K14's lost entry).
- **Symptom:** A host loss took all counts since the last upload, and with SQLite the whole connection. A power loss took a
  second. If the endpoints survived, a minute that was not yet uploaded counted in the next one.
- **Cause:** Until the gateway noticed that its endpoints were gone, only those three machines had recent counts.
- **Fix:** `MirrorSender` sends the changed slots to one other gateway every 75 ms, over a connection that stays open. Its
  `RecordMirror` keeps the last two minutes' entries in memory, and logs them once the updates stop.
- **Cost:** Two threads, and about 20 kbps between gateways for each active connection (calculated). A gateway that stops, or
  pauses for 2 s, leaves duplicate entries on its mirror, which merge. A silent mirror can delay a stop by a second.
- **Test:** `PeerLedgerTest`, `LedgerCopiesTest.AnotherGatewayReplacesAFailedMirror` and
  `test_host_that_is_lost_with_both_endpoints_leaves_its_counts_on_another`.
- **Remains:** [A gateway without a mirror](../leads-ledger-storage.md).
