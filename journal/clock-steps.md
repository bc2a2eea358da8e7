# Clock steps and old disks

## Problem

With libfaketime on one gateway of 350dc1b, each of these restored access or deleted data (`tests/process/test_clock_steps.py`):

| Step | Result at 350dc1b |
| --- | --- |
| +4 days for 2.5 s, with or without a restart | The revocation was deleted, and its token accepted. |
| Revoke at -4 days, then step back | The entry looked 4 days old, and was deleted within a second. |
| -1 hour after a key retired; or rotate at +4 days, then step back | The key was accepted again. |
| Start at +400 days with 30 days of retention | The archive was empty after 2.5 s. |

## Policy expiry

The options were judged by analysis; only the last was built.

| Option | Flaw |
| --- | --- |
| Wall time at start plus monotonic time | A restart during the step defeats it. |
| Each gateway holds each entry for 72 h of its own uptime | A gateway that deletes an entry gets it back from a peer, forever. |
| A saved, rate-limited clock on each gateway | Gateways disagree for days after downtime, and unequal digests transfer whole buckets each second. |
| A replicated horizon, advanced by a gateway that has held the entries for 72 h | A fleet in which no process ever runs for 72 h deletes nothing. |

The horizon also refuses tokens that were issued before it, which covers a backward step after a legitimate deletion.

The first idea for keys was to record a retirement as soon as the wall clock passed it. A forward step of one gateway would then
retire the previous key fleet-wide and for good, and disconnect every session. The record therefore needs elapsed monotonic time.

## Ledger retention

Retention needs no agreement between gateways, but must work for a gateway that restarts daily, or its disk fills. So here the
saved, rate-limited clock fits. A stateless variant, which moves the cutoff at a bounded rate from the oldest record, would still
delete a young ledger within minutes. Not covered: entries written during a backward step longer than the retention, in the first
24 hours of a data directory.
[bugs/clock-step-at-calibration-deletes-archive.md](bugs/clock-step-at-calibration-deletes-archive.md) covers them.

## Old disks

Two rules gave a restored disk a vote: a static fleet tolerated one missing gateway, and an SQLite archive counted if a missing
gateway had ever written to it. Each alone made 350dc1b accept a revoked token. Deleting both is safe, but then one of several gateways
on a host could not restart while its neighbors are down. Inode numbers, change times and extended attributes cannot prove that a
file is current, because a block snapshot restores them. `/dev/shm` is not in a disk snapshot, so each gateway records its last
change there.

Still trusted: a PostgreSQL archive, a majority of empty disks (a new fleet looks the same), and, with etcd, the disk's list of its
previous peers.
[restored-archives.md](restored-archives.md) removes that trust.

## The clocks of retention

History expires only when all of these agree that it is older than its retention:

| Clock | Rule |
| --- | --- |
| Wall clock | Its current reading. |
| Retention clock, in `DATA/retention_clock.v1` | It takes the earliest wall-clock reading of its first 24 hours, and then advances at most 25% faster than the gateway's running time. It starts again after 24 hours in which the wall clock is 12 hours behind it or a year ahead. |
| Running time | After that clock starts, a gateway deletes nothing for 24 hours plus 80% of the retention. |
| Other gateways, for a shared archive | Each one's uploads show how far its clock has advanced. `DATA/uploader_clocks.v1` adds the running time since then, so a retired gateway delays nothing. |

The gateway that deleted a connection keeps its ids in `DATA/expired_keys.v1.sqlite`, and adds them to a wiped archive within a minute.
