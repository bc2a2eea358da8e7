# An MTU black hole stalled a client's TCP stream

- **Found by:** independent test of the gateway.
- **Symptom:** Behind an MTU of 1,400 without ICMP, a client of a 40-gateway fleet never connected and reported no
  cause.
- **Cause:** The fleet list filled a TCP segment, which Linux retransmits at the same size for ever.
- **Fix:** Both ends of a client's stream write messages in segments of at most 496 bytes (`MSG_EOR`). Tunnelled video
  keeps full segments. A client whose requests are acknowledged but not answered, or whose ClientHello is not
  acknowledged, dials with an MSS of 536.
- **Cost:** One system call for each 496 bytes of messages. A paused gateway looks the same to a tunnelled client, whose
  later connections then use small segments. A fixed MSS of 536 was rejected, because it would cut every lossy tunnel's
  rate to about a third. Windows cannot set the MSS, and a proxy chooses its own.
- **Test:** `tests/process/test_path_faults.py`, `test_session_starts_and_closes_behind_mtu_black_hole`.
