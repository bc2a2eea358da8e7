# CSV and single tables dropped `history_warning`

- Found by: an independent test of the status commands.
- Symptom: A partial history looked whole, with exit code 0.
- Cause: Those formats print no scalar field.
- Fix: `vuora status --session` prints the warning to standard error and exits with 3.
- Cost: Scripts must accept exit code 3 to read a partial report.
- Test: `test_new_gateway_names_a_host_that_left_before_it_joined`.
