# One silent gateway hung the admin API of the others

- **Found by:** independent test of session control.
- **Symptom:** above one `end` a second, requests queued until `/healthz`, tokens and revocations got no answer.
- **Cause:** broadcasts held one mutex for the silent peer's timeout, and their waiters filled the 64 HTTP threads.
- **Fix:** `PolicyBroadcaster` sends all queued entries in rounds that overlap, and a request waits only for the round
  of its own entry. The server has up to 1,024 threads.
- **Cost:** while a peer is silent, a change takes up to 1.2 s, so about 800 a second on one gateway would still fill
  the threads.
- **Tests:** `PolicyBroadcasterTest`, `test_blocked_resources.py::test_changes_do_not_queue_behind_a_silent_gateway`.
