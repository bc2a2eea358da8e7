# A fleet that restarts often never deleted policy entries

- **Found by:** a review of the design.
- **Symptom:** Without a process that ran for 72 hours, the table grew to its limit, and changes were then refused.
- **Cause:** The time for which an entry had been held began again at each start.
- **Fix:** `PolicyClock` saves the total running time, and the earliest entry time merged in each hour of it, in
  `policy/clock.v1`.
- **Cost:** One small write a minute.
- **Test:** `PolicyStoreTest.DeletesAnEntryThatSeveralProcessesHaveHeldForItsRetention`.
