# Local commands failed after a renewal of the admin certificate

- **Found by:** an independent review of the operator's tools.
- **Symptom:** Every command failed until the restart, also the `drain` that should precede it.
- **Cause:** The commands pin the file's certificate, and the gateway read that file only at its start.
- **Fix:** The gateway loads a changed certificate at the next connection, and keeps the previous one while the pair is invalid.
- **Cost:** One file read for each HTTPS connection.
- **Test:** `test_local_commands_accept_only_the_configured_certificate_whatever_its_issuer_and_name` in `tests/process/test_gateway_process.py`.
