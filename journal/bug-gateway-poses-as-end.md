# A compromised gateway can pose as an end (open)

- **Found by** the review of the security design.
- **Symptom:** without a broker secret, a gateway that replaces the key shares reads and forges content. With one, it can
  still move or end a session. docs/api.md said that a gateway cannot read the content; it states the condition instead.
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

## Why a secret cannot protect moves and ends

Any gateway's admin API ends or revokes a session without the broker secret, and the ends must obey. So a gateway can end a session
with a true message. Asking a second gateway does not help, because the first can push the entry to it. It can cause a move by being silent. A sealed close would only stop it from naming `session_closed` or
`replaced` as the cause. That was not built: an end of release 0.2.0 sends none, so it also needs a negotiation that a
gateway cannot suppress.
