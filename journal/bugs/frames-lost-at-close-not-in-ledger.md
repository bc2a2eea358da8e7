# A `complete` frame record lacked the frames that were lost at the close

- **Found by:** An independent test of the ledger.
- **Symptom:** With one gateway, the client's last 3 lost frames were in no record.
- **Cause:** The client closed its last record and then settled its frames.
- **Fix:** It settles them first, and reports no outcome once no record is open.
- **Cost:** None.
- **Test:** `FrameOutcomesTest.LedgerOfOnlyGatewayHasFramesThatAreLostAtClose`, and `FrameOutcomesPropertyTest`.
