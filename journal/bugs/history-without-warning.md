# A session's history omitted a stopped gateway silently

- Found by: an independent test of the operator's tools.
- Symptom: Frames moved to another minute, with no `history_warning`.
- Cause: Status asked only current members, and only for an hour of their logs.
- Fix: The history is the same query as `vuora ledger`, and its gaps are the warning.
- Cost: One or two more calls to each peer.
- Test: `test_new_gateway_names_a_host_that_left_before_it_joined`.
