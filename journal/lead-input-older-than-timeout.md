# Input arrived 7 s after its submission (documented behaviour)

**Found by.** The [last check of clients' records](final-record-check.md)

**How it showed.** Events arrived 7.4 s old, and 7.1 s in a repetition of that record.

**Cause.** The checker took the 5 s for an age limit. They are the longest time without an acknowledgment, and accepted input must arrive
unless the ends lose contact for that long. In the repetition, 12% loss had delayed the desktop's stream by 5 s, with progress at least every
3.1 s, and a restart of the fleet then added 2.1 s. Each event was applied once and in order.

The load's router had also delayed every packet to a gateway by up to 140 ms. Without that fault, the record has no such input.

**Test.** `InputTest.AppliesEventsOlderThanTheTimeoutWhileAcknowledgmentsProgress`

**Rejected.** An age limit, which would drop input that [the API](../docs/api.md#a-session) promises to deliver.
