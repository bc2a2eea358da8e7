# Each change waited 3 s for a silent PostgreSQL server

- **Found by:** an independent test of session control.
- **Symptom:** At 40 ends a second, a token request took 9 s.
- **Cause:** Each request opened its own connection, even after a peer had confirmed the change.
- **Fix:** Requests share the runs of one `CoalescedTask`. A confirmed change waits for it for at most 1 s, and not at all while
  it is slow.
- **Cost:** An archive that takes over 1 s gives `archived: false`, and gets the change afterwards.
- **Test:** `CoalescedTaskTest.BlockedRunDelaysNoCallerAndOneRunServesItsBacklog`.
