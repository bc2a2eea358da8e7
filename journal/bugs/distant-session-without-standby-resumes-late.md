# A distant, lossy session without a standby can miss 2 s (open)

- **Found by:** simulations of failover.
- **Symptom:** At 150 ms one way and 2% loss, with four of five gateways killed at once, 7 of 200 sessions missed 2 s,
  typically by 0.2 s.
- **Cause:** Detection, the four round trips of a new connection and the keyframe take 1.85 s. Repeating a lost packet takes 0.3 s.
- **Not fixed:** The client already keeps two standbys, and runs two handshakes at once. A third standby only moves the limit, so a fix
  needs a handshake with fewer round trips.
- **Test:** `tests/process/test_failover.py`, `test_distant_lossy_sessions_resume_without_any_standby`, expected to fail.
  Its first version failed for another reason: the second seed reused the first one's directory. It now expects a failed assertion,
  and gets one from a resume after 2.31 s.
