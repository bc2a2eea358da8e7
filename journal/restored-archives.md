# Restored archives, empty disks and the order of changes

## Problem

At d8897fa, real gateways renewed a revoked token in each of these cases of `tests/process/test_catch_up.py`:

- PostgreSQL was restored from a dump, and a gateway that had missed the revocation started alone.
- Two of three hosts were wiped while the third was down, with a static list and with etcd.
- The only gateway's disk was restored during an archive outage.

With libfaketime, a weight change at -1 h missed the earlier token, and an `end` on a slow clock left its token valid.

## Catch-up

The options were judged by analysis. Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Never trust the archive | One dead host then blocks the new sessions of a restarted pair, which is a common double fault. |
| Compare the archive with the starting gateway's disk | That gateway may have missed the change too. |
| PostgreSQL's timeline or system identifier | A disk snapshot keeps both. |
| **Stamp a row with the server's start time plus the writing transaction's id** | A physical restore or a failover changes the first, and a logical restore changes the row's `xmin`. |

A restart of PostgreSQL cannot be told from the restore of a cold snapshot, so it costs the archive its vote until a serving
gateway stamps it again. A new fleet cannot be told from a wiped majority, so it waits for every member. Both waits can last for
ever if a host is lost, so `vuora policy accept` ends them. Unlike a flag, it cannot stay in a service file.

With etcd, a wiped gateway whose peers were dead saw an empty directory, and an old disk knew too few peers. A key without a lease
now names up to eight members, and each disk passes on its own list. The key is written only once the table has an entry.

Still not detected: a snapshot that includes the memory of the database server or the host. A gateway or an archive that is
partitioned from every copy of a change lacks it until the partition ends; only a quorum for each new session would close that,
and it would stop all admissions in the outages that sessions must survive.

## Ends and weights

| Option | Verdict |
| --- | --- |
| A hybrid logical clock | One token issued at +4 days moves the whole fleet's issue times, and with them expiry and renewal. |
| The latest issue time that the gateway has seen | It is lost in a restart, and misses a token that another gateway issued. |
| **The token names the last changes that its issuer had** | It needs no clock. The request must wait for every gateway, or the next token could lack the change. |

Tokens that a key file signs have no issuer with a table, so the second option covers them: each peer answers a push with any
later issue time that it has seen. A first version kept one maximum for all sessions, by which one token from the future would have
refused the offline tokens of every reused id. The test also found that a token from a fast clock could not be renewed.

## Records of a refused session

A session that was revoked without a standby had no second gateway that would admit it. A push between gateways would not cover a
host that is lost just before the revocation. So a refused connection may hand over records for 30 s. A retired key is excluded,
because a leaked key signs tokens for any account.
