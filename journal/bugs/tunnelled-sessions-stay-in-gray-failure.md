# Tunnelled sessions stay on a gateway with a gray failure (open)

- **Found by:** Simulations of gray failures.
- **Symptom:** Three sessions on the TCP fallback never left an uplink with 10% loss. They stayed through cuts of 150 ms in every
  500 on the clients' side, and took 3.8 s to leave at 50% loss.
- **Cause:** The [comparison](../sequential-loss-tests.md) counts lost probes, and TCP retransmits those of a tunnel.
- **Not fixed:** None was tried. A fix would compare the kernel's retransmission counts of a client's two streams.
- **Test:** `test_tunnelled_sessions_leave_a_gray_failure` in `tests/process/test_gray_failures.py`, expected to fail.
