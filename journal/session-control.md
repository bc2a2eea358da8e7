# Session control

## Problem

A revocation must reach the primary and the standby within 5 s while etcd is down, and must survive restarts and wipes.

## Where the decisions live

| Option | Verdict |
| --- | --- |
| In etcd or the archive | Fails during the outage that it must survive. |
| Only in tokens: short lifetimes, and a new token for a new weight | 5 s tokens make the broker part of every stream. An endpoint could keep its old, higher weight. |
| A table on every gateway, merged by latest entry per kind and subject | Chosen. It needs no quorum. |

30,000 ended sessions a day, kept 72 hours, are about 2 MB. So the table has 62 buckets, which are compared by digest,
transferred and rewritten one by one.

Time until the last of 30 gateways had a revocation on disk, with etcd down (`benchmarks/membership.py`, busy 8-core VM):

| Mechanism | Runs, s |
| --- | --- |
| Reconciliation with a random peer only | 0.99, 1.23, 1.16 |
| With the origin's broadcast | 0.13, 0.07, 0.04 |

My first attempt to measure the first row killed the origin after its reply, and gave 0.05 s: the broadcast had already
finished. The benchmark now uses an origin that knows one peer.

A change that no other gateway confirms is answered with 503, although it is in force locally. A 200 from a cut-off
gateway would tell the broker that a stolen token is dead when it is not.

## Ports and keys

Gateways talk on a port of their own. The admin port is on loopback by default, so using it would have left revocations
local unless the operator opened it. The peer port reuses the TLS handshake of sessions with a separately derived key.
`metrics_bind` is separate again, so that Prometheus needs no credential that can issue tokens. It is off by default,
because it has no authentication.

A wiped gateway has only its key file. If a rotation disabled that key entirely, the gateway could never rejoin. So a
rotation retires file keys for tokens only, and a leaked key file is handled by replacing the file.

## Wrong guesses

- Renewal first kept the token's issue time, so that an end that was still in transit would cover the renewed token.
  Endpoints derive the half-life from the issue time, so each renewal came later, and the third came after expiry.
  Renewal now backdates by at most a quarter of the lifetime.
- Revocation by "issued before" lets a token from a gateway with a fast clock escape, so a revocation covers the id.
  Only end and weight compare times.

## Known weakness

A wiped gateway that reaches no peer starts with an empty table, because it cannot tell itself from a fleet's first
gateway. It accepts revoked tokens until a peer answers.
