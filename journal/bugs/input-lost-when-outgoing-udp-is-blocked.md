# A client lost 10 s of input when only its outgoing UDP was blocked

- **Found by:** independent test of the C API.
- **Symptom:** The client tunnelled after 12.7 s, and 10 of 15 keystrokes were never applied.
- **Cause:** `TunnelSelector` took any UDP datagram for an answer, and the gateway kept sending frames.
- **Fix:** While an echo is overdue, only a new echo or a path challenge counts as an answer. The client tunnels after
  about 0.9 s.
- **Cost:** A full queue that drops all echoes for 360 ms also starts a trial of the tunnel.
- **Test:** `tests/process/test_path_faults.py`, `test_connection_survives_when_only_outgoing_udp_is_blocked`;
  `TunnelSelectorTest`.
