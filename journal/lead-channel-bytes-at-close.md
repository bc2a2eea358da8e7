# A channel's last bytes missed a close (documented behaviour)

**Found by.** The [last check of clients' records](final-record-check.md)

**How it showed.** A reader lacked the last bytes of both channels after the writer's close had given up.

**Cause.** The load writes as fast as the channels accept, and closed with 2.6 MB unacknowledged on a link of 8 Mbps. A close gives them 3 s,
as [the API](../docs/api.md#reliable-channels) states. The checker assumed that 6 s always suffice.

**The writer is told.** In a repetition with real processes, each channel's callback came before `CLOSED`, and `vuora_get_channel_backlog` gave
`VUORA_ERROR_CLOSED` and 1,008,450 bytes. The reader lacked 1,000,056.

**Test.** `SessionLifecycleTest.CloseReportsUndeliveredChannelBytes`
