# One unanswered call ended a drain

- **Found by:** independent test of the operator's tools.
- **Symptom:** with its only peer paused, a gateway exited 1.5 s after SIGTERM, and the picture froze for 3 s.
- **Cause:** a timeout counted as no room.
- **Fix:** a drain ends early only if each peer is full, is draining or refuses the call. It also follows the directory
  and SIGHUP, and still asks peers that have left the list.
- **Cost:** a gateway with sessions whose peers are all silent waits for `drain_timeout_s`.
- **Tests:** `test_blocked_resources.py::test_drain_waits_for_a_paused_peer`.
