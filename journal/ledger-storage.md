# Ledger storage

Promise 4 needs exact counts after SIGKILL, two copies that rebuild each other, and no disk wait on a sending thread.
Figures are from a shared 8-core AMD EPYC VM.

## Slots in place of a ring

The initial design had a shared-memory ring of intents and results. A ring overflows when its reader stalls, and then must block
or lose data. The records are cumulative, so only the newest matters: each connection has a double-buffered slot. The
sequence number and the intent share one word, so one store publishes a record and settles its intent. The ring was not
built.

`ledger_cost DIR 1000 1`, alternating with the plain copy, three runs each:

| Write path | ns per intent and record |
| --- | --- |
| **Copy the whole record (7 cache lines)** | 503 to 577 |
| Prefetch the target buffer in `write_intent` | 536 to 562 |
| Copy the loss and discard counters only when their hash changes (about 3 lines) | 587 to 654 |

The guess that cost follows the number of lines was wrong. A microbenchmark took 349 to 354 ns with atomic word stores,
341 to 346 ns with `memcpy`, and 65 to 76 ns with no write, so the atomics that keep TSan clean cost nothing. The
benchmark sleeps 10 ms between batches, so its caches are cold; the first miss on a slot probably dominates. It has no
send call for a prefetch to overlap, so that option remains open. In a `perf` profile of a real gateway with 100 designer
sessions, slot writes were 1.0% of the workers' time. Both changes were reverted.

## A watermark for each log file

One watermark per gateway cannot tell an old archive from an old log, and after a wipe it forces a download and then an
upload of all 30 days. With a watermark for each file, one comparison covers every case: a file larger than its watermark
is uploaded, and a smaller or missing one is downloaded. Two more cases reduce to "missing":

- A damaged file's intact entries are rewritten under a new id.
- While the disk fails, entries go directly to the archive under the id of a file that does not exist.

The collector, the log writer, that bypass and the replicator are separate threads, because each blocks on a different
set of resources. They poll, so that a sender never makes a system call to wake one. That costs 0.15% of a core when idle.

The archive's retention is off by default. It bounds the archive's size, but deleted history cannot settle a dispute.

## Merging

"Highest version wins" lets an endpoint erase traffic with a large version and small counters. Copies of a gateway
record rank by: the gateway's own final record, then bytes sent, then version. The rank is a prefix of the stored bytes,
so both databases merge with one `GREATEST` or `MAX`.

## Faults that tests and review found

- The lock on the slot file was held through the descriptor that was also mapped. After SIGKILL and `waitpid`, the lock
  was still held in 100 of 100 test runs, so a prompt restart was refused. With a separate descriptor for the mapping:
  0 of 100.
- An orderly stop ran one upload round, which covers 8 files. After 40 kills in a row the archive was sometimes
  incomplete. The stop now repeats rounds until its timeout.
- A client could hand over invented records as fast as receipts came back, which would grow the archive without bound.
  Each session now has a limit per minute.
- `key generate` appended without a sync, and no new directory's parent was synced. Both now use `io/file.h`.
- With sessions running, the archive alone gave 2,463 datagrams as `complete` where nftables had counted 17,475: it learned
  of an open connection only at the minute's end. A first entry is now uploaded when the connection opens. A range that
  starts after that entry's minute and within the last 80 s can still omit the connection.
- A frame that expired in the path was discarded in memory, but reached the slot only with the next send (seed 5003367).

## A host loss and an endpoint's crash

Between two archive uploads, an endpoint's memory was the only copy of a connection's counts outside the gateway's host.
Seed 701473 lost 394 datagrams when the desktop crashed 35 ms after the host, and the client 257 ms after it.

| Option | Verdict |
| --- | --- |
| Hand over sooner | Detection takes 150 ms, so the window only shrinks. |
| Copy each checkpoint to the standby | Not built. It more than doubles a standby's messages, and does nothing without a standby. |
| **A mapped file at each endpoint, which its successor hands over** | Costs the gateway nothing. Alone, it fixed 5 of the 9 open `ledger_sent` seeds. |

At first the application had to name the file, so the default lost data. It is now in the XDG state directory, and the rig opens
one for every endpoint through the same function.

- A token does not name its fleet, and key ids start at 1 in each. The name therefore has a checksum of the account and the seed
  addresses. A restart with other addresses misses the file.
- A successor can start while its predecessor still runs. My first version always replaced the file with a copy. Review found
  that two instances could still share one, and that a power loss could take the unsynced copy. The file is now locked and mapped
  in place, and copied only if it is locked.

| Seeds | Remaining cause | Change |
| --- | --- | --- |
| 414187, 1021014 | A standby without a desktop sent its checkpoint 75 ms after the datagram. | It is sent with the datagram. |
| 705400 | That change exposed a lost probe, whose count waited 300 ms for a cut-off desktop. | A held echo sends the client a checkpoint. |
| 715754 | The desktop's close caused an echo to a client that had left. | Removed: clients ignore a repeated echo. |
| 703347 | Both gateways failed during the close, and the endpoints exited with the records. | They dial up to four more, for 1 s. |
| A fleet of one | The only holder of a handover was wiped before its upload. | Each new link repeats the records that lack a second holder. |

A datagram's count still needs a live endpoint to leave the host. If both endpoints vanish as it is sent, and the host is
lost over 100 ms later but before its next upload, `ledger_sent` fails. None of 74,000 new seeds did. A harsher scenario lost
the last 2 datagrams (7 ms) of a connection so: its desktop crashed, and its client's tunnel was waiting for a retransmission.

## `network_loss` on a saturated host

1,000 sessions, 8 gateways and a silent kill on an 8-core VM, for 9 s. Each row adds one change.

| Change | Flows with more `network_loss` than relay drops, per run | Runs |
| --- | --- | --- |
| None | 169 to 796, by up to hundreds of datagrams | 12 of 12 |
| The client empties its UDP socket, also before a stream record | 0 to 56, by 1 or 2 | 10 of 12 |
| It reads the tunnel after UDP | 0 to 3 | 7 of 15 |
| The relay records undelivered tunnelled datagrams as drops | 0 to 2 | 3 of 15 |
| The client reads the tunnel before each timer | 0 or 1 | 1 of 24 |

The guess of a silent overflow was wrong: the first runs had no `RcvbufErrors`, but 20,000 to 68,000 datagrams were sent and
never read. A client read 16 datagrams per socket and round, so its backlog grew to seconds. A path challenge on the TCP
tunnel overtook it and opened a gap, and the link closed with the backlog unread. The later rows are the same race with the
routes exchanged, which the size of 109 bytes revealed. The remaining case is probably a challenge that arrived between
the link's last read and its close: the client never saw it, and the relay cannot know that.

## Gaps that nothing settled

`network_loss` was whatever the client had covered and not received. If its reports ended just then, that included a datagram that
was only reordered, was still in the tunnel, or had been dropped by an overflow that no later datagram revealed.

| Option | Result |
| --- | --- |
| Keep a closing link open until its gaps are settled | Not enough: in seed 1004002312, the last report that reached a gateway was ordinary feedback. |
| Subtract such gaps from `covered` in the closed record, which needs no new format | In 1 of 3,162 generated scenarios, `covered` was then above the gateway's `sent` in one unit and below it in the other, as far as I can tell, and the client's record was ignored. |
| **A fourth counter, `unsettled`, in feedback and records** | Fixed all four seeds. It costs 2 bytes in a report and 16 in a slot, and format version 2. |

A true loss in the last 10 ms of a connection is now `unknown` too, and so is one in the last 600 ms if it ever tried the tunnel.
With it, 12 of 12 saturated runs kept `ledger_delivery`, each on 8 cores of a 32-core VM. That is too few to prove a gain over 1 in 24.

## The mirror, slot files and the cost of a send

Every 75 ms, a gateway also sends its changed records to a gateway on another host, its mirror. The mirror keeps them in memory, with
each connection's previous minute, and logs them if the updates stop for 2 s. A silent mirror is replaced after 1 s.
Gateways share a host if their peer addresses name the same one. A gateway that has once
found no mirror on another host also keeps one on its own. A mirror that is cut off logs running connections as `may_lack_tail`,
so their gateway uploads newer entries at once, at most every 5 s.

If neither endpoint confirms a count, the gateway writes that record to the archive and to two other gateways at once.

A copy of a data directory never uses the original's slots. A slot file that holds records outlasts a wiped directory until
the host restarts, and the log names it.

Rows that release 0.2.0 archived are checked only in part. Minutes are checked with `--history`, and for connections that cross a boundary of the range.

`build/benchmarks/ledger_cost DIR 1000 60` records 130,000 sends a second on 1,000 sessions. In the worst of three runs of release 0.3.0
on an idle 8-core EPYC VM, a send took 504 ns with cold caches.

## If both endpoints crash, and later the host and its mirror are lost

The archive and two other gateways got the counts about 50 ms after the crash, or 250 ms without a TCP reset, and up to 1 s later in a mass failure.
