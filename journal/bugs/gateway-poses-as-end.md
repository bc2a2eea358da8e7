# A compromised gateway can pose as an end (open)

- **Found by** the review of the security design.
- **Symptom:** without a broker secret, a gateway that replaces the key shares reads and forges content. With one, it can
  still move or end a session. docs/api.md said that a gateway cannot read the content; it states the condition instead.
- **Fixed part:** `vuora-media` could not be given a secret. It has `--secret-file`, at no cost.
  `test_only_a_receiver_with_the_senders_secret_gets_frames` shows it.
- **Tests, expected to fail:** `UntrustedGatewayTest`.

## Why no default can protect the content

Without a secret, an end's only inputs are its token, the gateways' addresses and its own randomness. A gateway holds the
cluster key, so it can compute the client's token, and run the unchanged library with it. The desktop's view of that run has the
same distribution as its view of the true client's. So a desktop that admits the client admits the gateway, whatever the protocol.

| Alternative | Why it fails |
| --- | --- |
| A secret inside the tokens | A gateway issues them, and can issue others. |
| A secret that `vuora token` adds to both tokens | Brokers call the admin API, the two tokens may come from two calls, and a renewal shows the token to a gateway. |
| Trust on first use | The first use is unprotected, and a takeover from another device brings a new key by design. |
| Refuse to open without a secret | It is safe, but it stops every program that calls `vuora_open_desktop` or `vuora_open_client`, and every session with such an end of release 0.2.0. No step on one host repairs that: the broker and both ends need new code at once. |

The same holds for any token format. If a desktop admits the token of a later `POST /v1/tokens`, as a second device or a restarted
end needs, then it admits a string that a gateway computes alone. So a default either refuses such tokens or leaves the hole.

## Two attempts that were built

Both append `_` and a 32-byte secret to a token. The library cuts it off, uses it as the broker secret and shows it to no gateway.

| Attempt | What worked | Why it was withdrawn |
| --- | --- | --- |
| `vuora token` derives the secret from the session id and a key in the user's state directory. Renewals keep it. | Unchanged programs refused a gateway's own token in either role, as `secret_mismatch`. Later commands of that user on that host paired. | An honest token from the admin API is that same token, so it was refused too. Another host, user or container derives another secret. |
| `POST /v1/tokens` draws a secret for each call and forgets it, which excludes every gateway but the issuer. | The two tokens of one call paired. | Tokens of two calls got `secret_mismatch` and no frame. |

The library of 0.2.0 also fails to open a token with this suffix, so upgrading the issuer would stop every end that is not yet upgraded.

## Why a secret cannot protect moves and ends

Any gateway's admin API ends or revokes a session without the broker secret, and the ends must obey. So a gateway can end a session
with a true message. Asking a second gateway does not help, because the first can push the entry to it. It can cause a move by being silent. A sealed close would only stop it from naming `session_closed` or
`replaced` as the cause. That was not built: an end of release 0.2.0 sends none, so it also needs a negotiation that a
gateway cannot suppress.
