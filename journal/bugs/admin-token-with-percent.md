# An admin token with a percent sign authorized no request

- **Found by:** independent test of the operator's tools.
- **Symptom:** every request got 401, although `--validate` passed.
- **Cause:** httplib percent-decodes header values.
- **Fix:** the header is also compared with the decoded token. A token with a control character, as in a UTF-16 file, is
  refused.
- **Cost:** none.
- **Tests:** `test_fleet_status.py::test_admin_token_may_have_a_percent_sign_but_no_control_character`.
