# A channel stayed frozen on an idle link after video had starved it

**Found by.** The audit, on a host that stalls

**How it showed.** Video filled a 4 Mbps link with 2% loss for half a minute. When it ended, the gateway sent the waiting
segments within 200 ms, but the client read only two more blocks in the 6 s until the close. 66 blocks stayed unacknowledged.

**Cause.** The round trip includes a segment's wait in the gateway, here over 10 s. The retransmission timeout, the reordering
window and slow start's pacing all followed it, so one lost segment stopped the channel for as long again.

**Fix.** These timers use a round trip of at most 1 s.

**Failed attempts.** Three tests with random loss passed without the fix, probably because a probe repaired the loss or renewed the round trip.

**Cost.** On a path with a longer round trip, a timeout can send one needless segment.

**Test.** `ReliableChannelsTest.RepairsLossSoonAfterVideoHasStarvedTheChannel`
