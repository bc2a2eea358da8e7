# A cut-off gateway serves a revoked session at first, and with resumption tokens (open)

- **Found by:** a review of the design.
- **Symptom:** A gateway that no copy of a revocation reaches admits its token for about 5 s. After that, it keeps the session's
  connections, and admits its resumption tokens.
- **Cause:** Admission needs no message from another gateway.

## Why resumption tokens allow no fix

Take two histories. In the first, the other hosts lose power. In the second, they are cut off from the gateway and from both
ends, and confirm a revocation. The gateway and the ends get the same messages in both. In the first, the session must
resume after a broken connection or a restart. So it resumes in the second. If any gateway with the revocation reaches the desktop,
the desktop closes for good, and the client's token shows nothing.

## Why the first seconds remain

| Option | Why it fails |
| --- | --- |
| Each admission waits for a majority. | A failover right after a host's loss would wait for that host's timeout, and none would succeed without a majority. |
| The revocation's 200 waits until the silent gateways have stopped admitting. | The token is admitted for exactly as long, and a session that starts then stays open. Each revocation beside a dead host would take over 5 s. |
| A shorter timeout | It shortens the interval, but each stall of a host then refuses new sessions. |

None was built.

- **Tests, expected to fail:** `test_gateway_refuses_a_revoked_token_in_the_first_seconds_of_a_partition` and
  `test_gateway_that_is_cut_off_from_a_revocation_refuses_its_resumption_tokens`.
