# One refused thread ended the admin API or the process

- **Found by:** independent test of third-party services.
- **Symptom:** at a task limit, the admin port stopped answering for good, or the gateway aborted.
- **Cause:** the exception of a failed thread creation left an accept loop or a `noexcept` task.
- **Fix:** `ThreadGroup` reports the failure, and its callers run the work on their own thread or try again.
- **Cost:** none.
- **Tests:** `test_blocked_resources.py::test_gateway_survives_its_thread_limit`.
