# Leads and open bugs of the policy table

## Leads

| Lead | Result |
| --- | --- |
| Refused connections fill a session's 8 slots | Fixed: a new connection displaces one. `AdmissionTest.RefusedConnectionsDoNotLockOutTheNextSession`. |
| A retired key's token hands over records after an end | Fixed. `AccessRulesTest.RetiredKeyHandsOverNothingAfterAnEnd`. |
| `vuora_renew_token` accepts another account's token | Fixed: it is an error. `AdmissionTest.EndpointRefusesARenewalWithAnotherAccount`. |
| Peers confirm and discard a revocation from before their expiry horizon | Fixed: they raise its time. `PolicyStoreTest.RaisesAChangeAboveOtherChangesAndTheExpiryHorizon`. |
| Deleting or restoring one archive row hides a revocation | Fixed: each gateway's row lists its latest changes. `PolicyArchiveTest.CopyWithADeletedRowIsIncomplete`. |
| A removed key opens the rotated keys in the archive | Fixed, also [for a restart](bugs/removed-key-opens-rotated-keys.md). `PolicyArchiveTest.RemovedKeyOpensNoRotatedKey`. |
| The record in `/dev/shm` holds an old entry of a push | Fixed with [the deleted file](bugs/deleted-bucket-undoes-revocation.md). |
| That record is deleted because a path is missing | It must also be unchanged for 72 hours. A missing record never admits a gateway by itself. No test. |
| A fleet of one returns "database is locked" in a burst | Requests share [one connection](bugs/hung-archive-blocks-admin-api.md). |
| In a partition, both sides read PostgreSQL only once a minute | A failed peer call makes the next read due at the upload interval. No test. |
| A broadcast misses gateways during the key file's replacement | A peer call tries every key. |
| The reconciliation age starts at 0 | No bug: `vuora_policy_synchronized` is 0 until the first reconciliation or its equivalent. |
| An unwritable `issue_times.v1` or `clock.v1` stops every save | No bug, by reading: the next save replaces the file by a rename, which needs only the directory that the table needs too. |
| A renewal during a rotation with `overlap_s` 0 can get the new key | Fixed: it reads the signing key before it checks the token. Not reproduced, and no test. |
| A clock that was ahead at the start ends an overlap early | Fixed. `PolicyStoreTest.ClockThatWasAheadAtTheStartEndsNoOverlapWithoutPeersClock`. |
| A quorum misses a change that only one host and PostgreSQL have | By reading, [one silent peer](bugs/refused-change-overrides-its-repetition.md) suffices for the later time and for a restored order. |
| A peer's slow disk fails each change | [Fixed](bugs/slow-disks-fail-changes.md). |
| A moved gateway still counts as on this host | [Fixed](bugs/moved-gateway-is-not-awaited.md). |
| An isolated gateway refuses a new connection of a session on a retiring key | True, and kept: a resumption token would let a wiped gateway serve it beyond the retirement. Open standby connections stay, and a renewal gives it one. |

## Open

The first four have expected failures in `tests/process/test_policy_durability.py`. In each, a gateway has the same inputs in two
histories for which the documents require opposite answers, so no gateway code satisfies both.

- **A partition whose calls are [reset](bugs/rejecting-firewall-hides-partition.md) leaves both sides serving.** A side sees what it would see if the others had stopped, and
  must then serve. The same holds for any partition's [first seconds](bugs/cut-off-gateway-serves-revoked-session.md), unless each admission waits for a majority, and for a majority
  without PostgreSQL, which looks like its outage beside two dead hosts.
- **A running PostgreSQL server that missed a change still counts as current.** If both gateways with a change that is not
  `archived` die, a third starts without it. It sees exactly what it would see if they had died before the change. A change must not
  need the archive, and a start from the archive must serve. A restored memory snapshot looks the same, as does a database that some gateways do not use yet.
- **A wholly restarted fleet waits for a missing host.** Its disks are the same if the missing host has nothing new, and if it
  confirmed a revocation together with a disk that was restored since. A change must survive that restore, so the fleet refuses.
  For the same reason, a wiped gateway has no rotated key with which to continue a session.
- **An end misses a `--key-file` token from a fast clock that no gateway has seen.** It has the same bytes as a token that a
  slower clock signs after the end, which must be valid. Likewise, a token from a gateway that is cut off from an end equals one from
  before it. On that gateway, a `--key-file` token from after the end equals one for a takeover of the old session.
- **A new gateway with an SQLite archive that starts just as etcd returns empty** may serve as a new fleet until a peer registers.
  It sees what a new fleet's first gateway sees. It was not reproduced, and has no test.
