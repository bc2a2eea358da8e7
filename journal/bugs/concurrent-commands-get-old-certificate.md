# Concurrent commands got the previous admin certificate

- **Found by:** an independent test of the policy fixes.
- **Symptom:** Right after a renewal, some of several concurrent commands failed in the TLS handshake.
- **Cause:** A connection did not wait while another one loaded the files.
- **Fix:** It waits for up to 0.5 s.
- **Cost:** While the file system of the certificate hangs, each HTTPS connection has that delay.
- **Test:** `test_concurrent_connections_get_a_renewed_certificate` in `tests/process/test_gateway_process.py`.
