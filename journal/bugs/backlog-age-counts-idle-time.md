# The archive backlog's age included idle time

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `archive_backlog_s` counted the 30 idle seconds before an outage.
- **Cause:** The age counted from the last upload round.
- **Fix:** Each poll that finds no backlog restarts it.
- **Cost:** One pass over the segment list twice a second.
- **Test:** `ReplicatorTest.BacklogAgeExcludesTheIdleTimeBeforeIt`.
