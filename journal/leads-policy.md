# Leads and open bugs of the policy table

## Leads

| Lead | Result |
| --- | --- |
| Refused connections fill a session's 8 slots | Fixed: a new connection displaces one. `AdmissionTest.RefusedConnectionsDoNotLockOutTheNextSession`. |
| A retired key's token hands over records after an end | Fixed. `AccessRulesTest.RetiredKeyHandsOverNothingAfterAnEnd`. |
| `vuora_renew_token` accepts another account's token | Fixed: it is an error. `AdmissionTest.EndpointRefusesARenewalWithAnotherAccount`. |
| Peers confirm and discard a revocation from before their expiry horizon | Fixed: they raise its time. `PolicyStoreTest.RaisesAChangeAboveOtherChangesAndTheExpiryHorizon`. |
| Deleting or restoring one archive row hides a revocation | Fixed: each gateway's row lists its latest changes. `PolicyArchiveTest.CopyWithADeletedRowIsIncomplete`. |
| A removed key opens the rotated keys in the archive | Fixed for a removal by reload. `PolicyArchiveTest.RemovedKeyOpensNoRotatedKey`. |
| The record in `/dev/shm` holds an old entry of a push | Fixed with [the deleted file](bug-deleted-bucket-undoes-revocation.md). |
| That record is deleted because a path is missing | It must also be unchanged for 72 hours. A missing record never admits a gateway by itself. No test. |
| A fleet of one returns "database is locked" in a burst | Requests share [one connection](bug-hung-archive-blocks-admin-api.md). |
| In a partition, both sides read PostgreSQL only once a minute | A failed peer call makes the next read due at the upload interval. No test. |
| A broadcast misses gateways during the key file's replacement | A peer call tries every key. |
| The reconciliation age starts at 0 | No bug: `vuora_policy_synchronized` is 0 until the first reconciliation or its equivalent. |

## Open

The first four have expected failures in `tests/process/test_policy_durability.py`.

- **Two or more gateways that are cut off together serve without the other side's changes.** A change needs two of N gateways, so
  only answers from N - 1 prove a table current. Any two dead hosts would then stop all admissions. A majority for changes and
  admissions would refuse revocations when half of the fleet is down. With PostgreSQL, both sides get the changes from it.
- **A running PostgreSQL server that missed a change still counts as current.** If both gateways with a change that is not
  `archived` die, a third starts without it. It sees exactly what it would see if they had died before the change, so only a
  refusal of changes in every archive outage, or of every start from the archive, would close this. A restored memory snapshot
  looks the same. `key rotate` does not report `archived`.
- **A wholly restarted fleet waits for a missing host.** Its disks cannot show that they were not restored, so that host may have
  the only copy. For the same reason, a wiped gateway has no rotated key with which to continue a session.
- **An end misses a `--key-file` token from a fast clock that no gateway has seen.** It has the same bytes as a token that a
  correct clock signs later, which must be valid. Likewise, a token from a gateway that missed an end equals one from before it.
- **A token's holder can pose as a gateway to another holder of that token** (`TlsTest.RefusesServerThatHasOnlyTheToken`). The
  endpoint would need a public key in its token, and release 0.2.0 refuses a token with any more bytes. It was not attempted.
- **A new gateway with an SQLite archive that starts just as etcd returns empty** may serve as a new fleet until a peer registers.
  It was not reproduced, and has no test.
