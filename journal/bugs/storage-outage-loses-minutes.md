# A long outage of both disk and archive lost history's minutes

- **Found by:** the list of known bugs (K6).
- **Symptom:** After 16,384 queued entries, traffic counted in the minute in which the storage returned. With SQLite on the data
  disk, one failure is enough.
- **Cause:** The backlog refused each further minute, although other gateways had working storage.
- **Fix:** Those entries go to two other gateways. There they may use only the half of the backlog that handovers do not need.
- **Cost:** Two peer calls a minute during the outage.
- **Test:** `PeerLedgerTest.PeerLogsTheMinutesThatAFullBacklogRefuses` and `.MinutesOfOtherGatewaysLeaveRoomForHandovers`.
- **Remains:** [An outage of all storage](../leads-ledger-storage.md).
