# `vuora_destroy_session` took up to 10.7 s

- **Found by:** An independent test of the C API.
- **Symptom:** A link that returned near the end of a close made it exceed 10 s.
- **Cause:** The session used all of that time, and its sockets then lingered for 1 s.
- **Fix:** The session ends after 8.9 s, whatever is pending.
- **Cost:** Records that no gateway has confirmed by then stay in the state file.
- **Test:** `SessionLifecycleTest.CloseLeavesTimeForTheSocketsToLinger`.
