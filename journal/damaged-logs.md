# A log that is damaged before its upload

## Problem

Once queries read the archive alone, the upload skipped damaged frames and advanced its watermark. The file was then rewritten, and nothing
remembered the damage. A session whose entries were all in it was missing from a query with exit code 0.

| Option | Verdict |
| --- | --- |
| Leave the watermark before the damage | Later entries of the file would never count as uploaded, and the gateway would fail every range, not only the damaged one. |
| Report the damage in the reply to an upload request | A query of a stopped gateway, or with `--archive`, asks nobody. |
| Record the loss in the archive, before the watermark passes it | Chosen. An operator ends it with `vuora archive discard --damaged-logs ID`. |

**Which damage is a loss.** A crash or a full disk leaves the start of a frame, whose entries are written again. Counting that would fail
queries after ordinary crashes. But a truncated file looks the same, and a deleted one like nothing. So `pending_sizes.v1` holds the durable
size of each file that the archive lacks. It is saved every 2 s, and a truncation of later bytes is not noticed after a crash. A test that
changes each byte found one more case: a larger size field in the last frame also looked like an interrupted write. That frame verifies with its true size.

Damage costs nothing while the process that wrote the file still caches its closed records.

**Which minutes.** A damaged frame has no readable time, so the loss spans from the previous file's creation to the end of this file's hour.
No filter but the time range excludes it, because the lost entries' accounts and gateways are unknown too.

**Wipes.** The file stays until the loss is discarded, so a wiped archive learns of it again. That does not hold for a truncated or deleted file.

Tests: `FleetLedgerTest.DamagedLogFailsEveryGatewaysQueryUnlessItIsArchived`, `ReplicatorTest.AnyDamageBeforeTheUploadIsALoss` and
`test_log_that_is_damaged_before_its_upload_fails_queries`.
