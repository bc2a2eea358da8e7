# After a complete move to a restricted role, the removal of a wiped gateway made queries fail

**Found by.** Independent test of the archive fixes. It was a regression of [one of them](last-hosts-on-previous-archive-omitted.md).

**How it showed.** All gateways moved, and the previous database was stopped. One was wiped and later removed. `vuora ledger` then failed with
"has yet to copy its previous archive", although the archive was complete.

**Cause.** A restricted role records no progress, so only a gateway's last watermark in the previous archive shows its move. That was looked up at its
removal, when the wipe had replaced it in the new archive.

**Fix.** While the previous archive is unreachable, each poll forgets the watermarks that the new one has.

**Limits.** The failure remains if the wipe precedes the first such poll, which comes within a minute of the previous archive's stop. The independent test had
that timing. Starting that archive, or deleting `used_archives.v1`, ends the failure. A watermark cannot be forgotten earlier, because a dump has it
before its gateway has moved. The earlier fix stays, because its bug gave wrong totals without an error.

**Test.** `RestrictedTargetTest.WipeAndRemovalOfAMovedGatewayNeedNoStoppedSource`. `KnownBugWipeBeforeThePollOfTheStoppedSourceFailsQueries` is expected to fail.
