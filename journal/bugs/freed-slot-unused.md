# A session in a full fleet missed a free slot for up to 10 s

- **Found by:** an independent test that checked its record of a fleet under faults.
- **Symptom:** With five gateways, a session stayed `fleet_full` for 8 s after a low-ranked gateway had a free slot.
- **Cause:** The desktop kept two full gateways, and dialled each of the others every 10 s.
- **Fix:** A desktop without a slot keeps eight.
- **Cost:** Six more streams for each such desktop, and fewer handshakes.
- **Test:** `GatewaySearchTest.WaitingSessionUsesAFreeSlotAtOnce`.
- **Remains:** The delay in a larger fleet (`KnownBugWaitingSessionUsesAFreeSlotOfALargeFleetLate`).
- **Rejected:** A shorter back-off, which multiplies the handshakes of a fleet that is already full.
