# An endless request line grew the gateway without limit

- **Found by:** independent test of the operator's tools.
- **Symptom:** 400 MB sent to the metrics port, with no token, became 520 MB of memory.
- **Cause:** httplib checks a line's length after it has read the line.
- **Fix:** `BoundedServer` gives httplib a stream that ends after 64 KB.
- **Cost:** none.
- **Tests:** `test_gateway_process.py::test_endless_request_is_closed_and_delays_no_stop`.
