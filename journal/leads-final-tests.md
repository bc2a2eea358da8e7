# Leads of the last three independent tests

"By reading" means that no run confirmed the result.

## The test that checked its record of a fleet under faults

| Lead | Result |
| --- | --- |
| `round_trip_ms` was 30 to 66 on a 10 ms link, on a shared core | [A fault of the test's router](round-trip-behind-shared-queue.md). |
| On a saturated core, datagrams left up to 287 ms after capture | **Open.** The suspected cause is real: see [below](#a-standing-upstream-queue). That it caused this record is not shown. |
| A session left a healthy gateway as `gateway_degraded`, after its desktop's own outage | [Fixed](bugs/outage-after-failover-blames-gateway.md). |
| After a pause of 12 s, a desktop raises the epoch up to three times | Not reproduced: the epoch rose once in one run on the virtual clock. |
| A session stays down if its client reaches none of nine top-ranked gateways | Not examined apart from [the same bug with four](bugs/ends-never-meet.md). |
| Two configured addresses of one gateway make a client loop | Not examined apart from [the seed's loop](bugs/seed-dial-cancels-reconnection.md), whose fix compares no addresses. |
| `--data-directory` still exits with 3 for a damaged log file after a restart | No wrong answer, by reading. A start does not scan uploaded history. The gateway verifies one file a minute, newest first, and repairs it then. Until then the exit code is true. |
| `handle_frames_lost` reports empty frames as `encoder_skipped` | True, and no statistic counts them. docs/api.md now says so. |

### A standing upstream queue

- **Symptom:** If the gateway reads a desktop's stream 100 ms late from its first heartbeat on, capture times are 47.5 ms too late. A frame can then pass its deadline by that much.
- **Cause:** `convert_capture_time` takes half of the lowest round trip as the downstream delay. One prompt echo corrects it.
- **No fix was tried.** The echoes equal those of a distant gateway. Without that half, a distant desktop's frames would expire early.
  The handshake's round trip could bound it, unless the handshake was slow too.
- **Test:** `DesktopSessionTest.KnownBugUpstreamQueueFromTheFirstEchoPostdatesCaptureTime`.

## The test of the core

| Lead | Result |
| --- | --- |
| A tunnel with 1% loss at 150 ms and channels in both directions stays near 33 kbps | Not examined. |
| On a saturated core, sessions of 0.5 Mbps with audio froze for 4 to 8 s | Not examined. It resembles [an open bug](bugs/messages-fill-slow-link.md). |
| An end with a wrong secret replaces the running one | True by design: the token authorizes a takeover, and a gateway never has the secret. |
| `refused (secret_mismatch)` is reported twice in a row | Not examined. |
| The reconnection loop should also follow a host's loss, and affect a distant desktop | Not examined apart from [that loop's fix](bugs/seed-dial-cancels-reconnection.md). |

## The test of the operator's tools

| Lead | Result |
| --- | --- |
| The smaller side of a partition admits revoked tokens during a move between databases | [Fixed](bugs/minority-trusts-its-own-database.md), with and without etcd. |
| A leftover SQLite file skips the upgrade's check for an unlocated archive | **Open**, and no fix was tried: `UnlocatedArchiveTest.KnownBugIsNotMissedBesideALeftoverSqliteFile`. Release 0.2.0 must have used both archives within the log's retention, and the upgrade must name a third. |
| A crash after the first upload passes that check for good | [Fixed](bugs/migration-drops-old-history.md). |
| An upgrade of young gateways with a changed `archive` omits retired hosts' records | [Open](bugs/migration-drops-old-history.md), with an expected failure. |
| An outage of the new archive discards the previous one | [Fixed](bugs/migration-drops-old-history.md). |
| A dump covers a gateway of 0.2.0 that still writes to the original | [Fixed](bugs/last-hosts-on-previous-archive-omitted.md). |
| `copy_later_uploads` opens two connections for each log file | Not measured. Queries fail during that copy, so it gives no wrong answer. |
| Three queries exited with 3 about 10 s after a move, on an overloaded core | Not examined. |
| A tenth of the checker's queries exited with 2, perhaps for its own empty time ranges | Not examined. |
