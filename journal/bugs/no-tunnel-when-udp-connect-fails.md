# A client never tunnelled if its host forbade UDP

- **Found by:** independent test of the C API.
- **Symptom:** With a `prohibit` routing rule for UDP, the client stayed `unreachable`.
- **Cause:** A failure of the UDP socket failed the connection.
- **Fix:** The connection goes on without that socket, as behind a proxy.
- **Cost:** Only a later connection tries UDP again.
- **Test:** `tests/process/test_path_faults.py`, `test_client_tunnels_if_its_udp_socket_cannot_connect`.
