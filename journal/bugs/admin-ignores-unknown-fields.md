# Admin routes ignored unknown input and acted

- **Found by:** independent tests of the operator's tools and of session control (`api-ignores-unknown-input`).
- **Symptom:** a drain with `{"gateway_id": 1}` drained gateway 0, `rotate?overlap_s=0` kept the old key, and a large
  body got no JSON error.
- **Cause:** each route checked its own input, and httplib's own errors had no body.
- **Fix:** every JSON route refuses unknown and repeated query parameters, a drain refuses fields, and every error has a
  JSON body.
- **Cost:** a caller that sends an undocumented parameter gets 400.
- **Tests:** `test_gateway_process.py::test_invalid_requests_name_their_cause`.
