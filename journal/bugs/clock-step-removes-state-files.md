# A clock step of 30 days removed other sessions' state files

- **Found by:** a review of the places that delete by one clock.
- **Symptom:** An endpoint that started during a forward step, or after a slow clock's correction, removed files whose records no
  gateway had.
- **Cause:** A file's age came from the host's wall clock alone.
- **Fix:** The file keeps its token's issue time, which is a reading of the fleet's clock. It is removed only if the later of that
  and its write time is 30 days before the earlier of the present and the new token's issue time.
- **Cost:** Four spare bytes, in which release 0.2.0 has zeros. A token that the same host signs is no second clock.
- **Test:** `StateFileTest.CleanupRemovesNothingOnTheEvidenceOfOneClock`.
- **Second fix:** For that case, the newest 1,024 files now always stay. That costs up to 32 MiB, and a kept file can be handed
  over after the ledger has [forgotten its expired connection](expired-connection-is-billed-again.md).
  The test is `StateFileTest.CleanupKeepsTheNewestFilesIfBothClocksHaveStepped`.
