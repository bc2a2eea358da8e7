# Range queries failed while a peer ran 0.2.0

**Found by.** Independent test of the changes to the ledger.

**How it showed.** A query of the last five minutes exited with 3 once the archive had over 150,000 entries.

**Cause.** Such a peer was asked without a range, because it would omit the baselines of late handovers.

**Fix.** It is asked with the range, then for the 10 minutes before it, and then by session for each connection that a failure
ended. If the reply is too large and the caller's archive has that peer's watermarks, it is asked only for its log.
Otherwise a refused time range is halved until the peer answers each part.

**Cost.** Three more calls for each such session. Release 0.2.0 cannot name its archive, so a large query takes a copy of its
archive for the shared one. Beyond 16 sessions, its own rule applies to the regular ones, which can book a late correction in
another minute. A refused range takes up to 50 more calls. More than 150,000 entries in one minute, or in the peer's unarchived log, are
still refused: its other filters need the accounts or sessions, which only a reply can name.

**Test.** `FleetLedgerTest.LegacyPeerSuppliesTheBaselineOfALateHandoverAmongManySessions`,
`LegacyPeerOfALargeSharedArchiveSuppliesItsLog` and `EntriesAfterTheRangeDoNotCountTowardTheLimit`.
`RangeThatALegacyPeerRefusesIsReadInParts` replaces an expected failure with the same entries, range and limit. That test's peer used this
release's selection, which returns 6 entries for a minute where 0.2.0 returns 4, so no division could meet its limit of 5.
`KnownBugMinuteWithTooManyEntriesOnALegacyPeerIsRefused` is expected to fail.
