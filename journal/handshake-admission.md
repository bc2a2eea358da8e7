# Handshake admission

## Problem

After a restart of the fleet, each gateway was due 19,000 handshakes, and had one thread for each listener. A dial that
waited was repeated, so the backlog grew. A gateway had no way to say "later" that cost less than saying "yes".

## What a handshake costs

Instructions under callgrind, which hides the SHA extensions, with OpenSSL 3.0 and 1,000 dials over a socket pair:

| Step | Gateway | End |
| --- | --- | --- |
| ClientHello, of which X25519 key generation is 590,000 | | 957,000 |
| Opening the token and the request | 118,000 | |
| Key exchange and exports | 2,250,000 | 1,382,000 |
| Refusal in place of that | 19,000 | 31,000 |

A refusal costs the gateway a seventeenth of a handshake, beside the TCP connection that both need. It costs the end 42%,
because the key share precedes the answer. So an end should not be refused more than about once, and the retry times are
spaced at the rate of the budget.

The handshake itself did not become cheaper. X25519 is 48% of the gateway's part, and most of the rest is inside
`SSL_do_handshake`, where OpenSSL 3.0 looks up its algorithms for each HKDF step.

| Option | Gain | Verdict |
| --- | --- | --- |
| Offer three signature algorithms and one TLS 1.2 cipher | 0.3% on the gateway, 0.8% on the end; measured | Dropped |
| One export in place of two | 3%; from the profile | Not worth a change of the wire |
| `psk_ke`, without X25519 | About half; from the profile | A leaked token would decrypt recorded traffic |
| Our own TLS 1.3 | Perhaps 45%; from the profile | Not with a maintained library at hand |

## The request and the refusal

| Option | Verdict |
| --- | --- |
| A cleartext purpose, and a TLS alert | An alert has no room for a time or addresses. Strangers could claim `resume`, and a redirect would give them the desktop addresses. |
| Let OpenSSL verify the binder, and refuse from a callback | The library has by then built the connection's state and parsed everything. |
| A ClientHello extension with a MAC | The first design. The browser client's TLS library cannot send a custom extension. |
| A sealed request in the PSK identity, and a sealed cookie in a HelloRetryRequest | Chosen. Both are valid TLS 1.3: a test has OpenSSL answer the refusal with its second ClientHello. |

The plan assumed that refusals cannot be authenticated. They can: the gateway derives the token's key from the identity
with a few HMACs. What remains is a replayed ClientHello, so each session has a rate, beyond which it counts as a standby.

## The budget

The listener's thread accepts, verifies and refuses, so refusals stay prompt while key exchanges queue on other threads.
Several threads that each accept were rejected: each connection would wake all of them, and the order of eviction would be split.

A handshake is charged the mean wall time of recent ones, not their CPU time, so that a starved host admits fewer. That works
less well than I expected. With 10 gateways on 6 saturated cores, each with a budget of 1.5 cores, 1% of the dials were refused.
The scheduler favors a thread that runs in short bursts. The budget therefore bounds a gateway's share of its own host,
and gateways that share a host need `handshake_core_count`.

The burst was 0.5 s at first. A refusal costs the end a new TCP connection and key share, so up to a second of queueing is
cheaper. That needs a queue in the order of purpose, or a resuming session waits behind standbys.

A dial that its end has already closed is dropped before the budget sees it. After a pause, the backlog is mostly those.

## Dials that queued during a stall

While the whole fleet is paused for 3 s, each end dials six gateways. When the gateways ran again, they did those handshakes
before the ends had heard from the connections that were still open, and sessions moved to whichever answered first. Now a
ClientHello that has waited 400 ms in its socket waits another second, by which time most ends have closed it.

| 400 sessions on 8 gateways, 6 shared cores, alternately | Sessions that moved |
| --- | --- |
| Without the delay | 45, 32 |
| With it | 0, 0 |

It does not save a host that the dials overload: see [fleet-faults.md](fleet-faults.md). The simulator does not model it.
