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

## A gateway with an empty disk

A wiped gateway that reached no peer accepted revoked tokens, because it could not tell itself from a fleet's first gateway.

| Option | Verdict |
| --- | --- |
| A `--new-fleet` flag | It stays in the service file, and is then present after the wipe. |
| Wait for every member | One missing machine blocks a new fleet. |
| Ask the archive whether this gateway has run before | Fails during an archive outage, and blocks a wiped fleet of one for ever. |
| Wait for a synchronized peer, or for a majority of members that are empty too | Chosen. A marker file records it, because an empty table has no bucket file. |

A wiped gateway also loses its cached member list. While etcd is down it knows no peer, so it accepts the word of a
synchronized peer that reconciles with it and has equal digests.

That rule accepted revoked tokens after a majority was wiped, and on an old disk that reached no peer.

## The archive as a further copy

| Option | Verdict |
| --- | --- |
| Confirm a change only once the archive has it | A revocation would fail during an archive outage. |
| Majority quorums for changes and starts | Dead gateways leave etcd, so two majorities need not intersect. |
| **Write the archive too, and treat every disk as old at the start** | Chosen. A restart beside a serving peer needs neither service. |

The table holds rotated keys, so its buckets are encrypted. A first design trusted any archive that had a table. An SQLite
file on the same host is as old as the disk, so the archive counts only if a missing gateway has written to it.

A wiped gateway first needed an empty majority as well. In a fleet of two with the other drained, no session ever resumed.

`status` showed a gateway that refused every token as `available`, and counted it as room. It is now `catching_up`.

The cost is that a new or wholly wiped fleet cannot start while its archive is down. A change made during an archive outage
is still missed if all its holders fail before the archive returns, and stays missed until one of them is back.

## Sessions that were already running

That cost put both services on the failover path. I ran real processes with four sessions, on one or two gateways. Eight
fault patterns kill one or all gateways and start one or all again, with and without a wipe. Each ran in an outage from
time 0 of the directory, the archive, or both with a wipe. In 11 of these 24 scenarios the sessions did not resume when a
gateway was back. In one, an old disk beside a dead peer and a wiped archive, they never did.

Three of the 11 had a working archive, which a gateway without a member list did not trust. A PostgreSQL archive is shared,
so any table in it now suffices. In the other eight, no current copy of the table could be reached.

| Option | Verdict |
| --- | --- |
| Keep refusing | A restart of the fleet in an archive outage, with one host missing, freezes every session until an operator acts. |
| Serve every token after a timeout | Accepts a stolen token that was revoked a day ago. |
| A further copy in etcd | Does not help when both are down. |
| **Continue only the sessions that a current gateway has recently admitted** | Chosen. |

The proof is the session's token, issued again with the time of the check, so it needed no new signature or handshake. A
gateway that is catching up issues none, so the five minutes cannot be extended. Its risk is that of a gateway that is cut
off without a restart, which has always kept serving.

It relies on the desktop having been told of a revocation. Sessions checked the table once a second, so a fleet that was
killed right after the 200 would have resumed the revoked session. A gateway now has its worker close the session
before it confirms the change. The test kills the gateway as soon as it has the reply.

An independent review, by a model, found four faults in my first version:

| Fault | Fix |
| --- | --- |
| `key_retired` does not close an endpoint, so a rotation with no overlap was undone by a wipe. | A key that will retire gets no resumption tokens, and existing ones are withdrawn. |
| One end of an ended session could join a new session with the same id. I had only documented that. | An end is refused if it was admitted before the other's token was issued. |
| The check was posted to the worker, and only likely to precede the reply. | The reply waits for it. |
| A gateway that started during an outage of etcd took itself for a fleet of one, and polled the archive once a minute. | It counts as isolated until it has a list. |

With these changes, all 48 scenarios of a larger set pass `check`. It adds no outage, an earlier wipe of both services, and
an outage that starts after the dead gateway has left etcd. Sessions resume within 1.2 s of the gateway's start.

Three smaller changes:

- A fleet of one confirmed a change that only its own disk had. It now answers 503 while its archive is down.
- A wiped gateway that had left etcd before an outage knew nobody, and nobody knew it. While etcd is down, gateways now
  also reconcile with the 16 members that left last.
- Endpoints kept the 16 former members with the lowest ids, and now keep those that left last.

Still refused without a table: new sessions, a restarted endpoint, a session less than a second old, and on an empty disk
any token of a rotated key.
