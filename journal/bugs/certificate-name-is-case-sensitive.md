# A certificate's name had to match in case

- **Found by:** independent test of the operator's tools.
- **Symptom:** `vuora status` refused a certificate for `LOCALHOST`, which curl accepted.
- **Cause:** httplib compares names itself.
- **Fix:** OpenSSL verifies the name, and the error names its reason. A pinned certificate's dates are not checked, so
  local commands work after it expires.
- **Cost:** an IP address must be among the certificate's alternative names, not only its common name.
- **Tests:** `test_gateway_process.py::test_certificate_name_may_differ_in_case`.
