# A client did not notice that a NAT had dropped its TCP streams

- **Found by:** independent test of the gateway, and independent check of recorded requests (as
  input-stops-after-nat-timeout).
- **Symptom:** Video continued, but the client never learned of the desktop's close, or of its new input stream id.
- **Cause:** A client on UDP wrote nothing to its streams, so nothing revealed their failure.
- **Fix:** TCP keepalives each second, and a user timeout of 13 s, on a client's sockets. The client then reconnects.
- **Cost:** Two small packets a second for each connection. A NAT reset interrupts the picture for one reconnection.
  A [silent drop](dead-stream-detected-after-26-seconds.md) needed a second fix.
- **Test:** `tests/process/test_path_faults.py`, `test_client_learns_of_close_after_nat_reset`.
