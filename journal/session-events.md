# One order of session events

A broker needs every start, move and end, in one order, from any gateway.

| Source | Verdict |
| --- | --- |
| The audit log's events, sent to the database | They would need their own queue, disk format and recovery, and would be lost with a host. |
| The policy log | Every login would cost a synced append on each gateway. |
| The ledger's records | Chosen. They already survive crashes, outages and host losses, and merge without duplicates. They only lacked the close reason, and a prompt upload after a standby's activation. |

| Order | Verdict |
| --- | --- |
| A database sequence | Transactions commit out of order, so a reader can pass a number that appears later. |
| A number under one lock in each upload | A gateway that stalls within its transaction would stop all uploads for 15 s. |
| Uploads add unnumbered rows, and a reader numbers them under a lock | Chosen. Only readers wait for each other. |

A cursor has a random token beside its number. A restored database gives its numbers out again, and a bare number would then skip events without an error.

No gateway knows that a session has ended, only that its own connection has. A close with a final reason is an end at once. Any other waits 30 s for a higher epoch, by the database's clock and from
the time of its upload, so that an outage of the archive does not expire the wait. A mirror's copy never ends an epoch, because a mirror that is merely cut off logs the same copy.
The gateway's next start or its retirement does. An endpoint's copy of an open record once counted as an end too. But an endpoint hands one over at any overdue echo, so a pause of the fleet
for 4.4 s ended 40 of 57 streaming sessions. Withdrawing such an end at the gateway's next entry would need a timeout of over 80 s, and would still fail while that gateway is cut off from the archive.

Two first guesses were wrong, and lost or invented ends on a real cluster. `session_closed` is not final, because a client that closes can be replaced. And a higher epoch need not be a successor:
a reused session id counts from 1 again, so no other start may lie between the two, and a final end is never withdrawn.

The order is not causal: two gateways upload independently, so a move can precede its start. Holding a move back would need a timeout for starts that were lost.

A session can move back to a connection that it has kept as its standby. That connection has one record, so the return had no event, and the epoch before it got a false end. The record now has the
distance from its epoch to its first and its last move, which costs no byte unless the session has returned, and each return is a row of its own.

## Times after a rebuild

An empty or restored archive gets the newest log files first. An event took the first minute of the upload that inserted it, so after a wipe under load, 44 of 499 starts and moves were 60 to 142 s late.
A wrong time could also make a session's start look like a reuse of its id, and so invent an end.

| Option | Verdict |
| --- | --- |
| Upload the oldest file first | It delays current records, and another gateway's copy can still arrive first. |
| Store the activation time in the record | Exact, but a further record format, and no help for stored records. |
| Subtract the record's active seconds, and let each of the gateway's own entries lower the time | Chosen. It is at most one minute late until the first entry arrives. An endpoint's copy lowers nothing. |
| Also hold a move until its start has arrived | A session whose start has expired or was lost would have every event delayed by the timeout, which must cover a rebuild's 80 s. |
