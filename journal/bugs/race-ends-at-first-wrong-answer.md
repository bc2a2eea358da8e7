# One wrong address kept a client from a name's other addresses

- **Found by:** independent test of the C API.
- **Symptom:** With an HTTPS server at the AAAA record, the client never tried the A record.
- **Cause:** A TLS or proxy refusal ended the whole race.
- **Fix:** A refusal ends only its attempt. It is reported once no other address can succeed.
- **Cost:** If another address is silent, the refusal is reported 1.3 s after that attempt starts.
- **Test:** `tests/process/test_path_faults.py`, `test_name_connects_although_another_server_answers_first`.
