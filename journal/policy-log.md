# One ordered policy log

At 779f3ced, revocations, ends, weights and keys were a table without a leader, ordered by wall clocks. It caused 60 of 355 recorded bugs, no seed
could reach it, and each change rewrote one of 61 buckets on every disk. `src/core/policy` replaces it. [The admin API](../docs/admin-api.md#durability)
states the guarantees, and this entry says why the design has each part.

## Options

| Option | Why not |
| --- | --- |
| Raft among the gateways | It needs a leader with a heartbeat to 1,000 followers, and the fleet already has a database that orders writes. |
| etcd | It would be a second required service, with no embedded form. |
| The database alone, polled by every gateway | An outage would stop logins, and a restored dump would undo revocations. 1,000 gateways exceed the default of 100 connections. |
| The database orders, and a majority of the disks confirms | Chosen. The database plays Raft's leader, and the gateways only store and vouch. |

## The parts, and what breaks without each

- **A database id, and terms.** The first plan had hash-chained rows only. A chain shows a restore only to a gateway that is ahead. One that missed the
  change reads the restored database and finds itself current. So the head row has a stamp that any restart, copy or restore invalidates, and the next reader then draws a
  new id. That database vouches for nobody until a majority has read the id and the longest log is back in it. A change of `archive` is the same case.
- **Stored term numbers.** Taking the longest log's term plus one was not enough on paper: a term that reached one disk could later outrank a
  confirmed one with the same or a lower number. A claim therefore stores its number on a majority first.
- **A read quorum of half, rounded up.** It meets every majority. Two gateways then keep logins with one of them and the database down, and so do 40 after the loss of 20.
  The single-step rule for membership is unsafe with that quorum: {a, b} is read from {a}, and {a, b, c} confirms on {b, c}. So a change of members is joint until the
  next block. That also lets any number of gateways join in one step.
- **Trust in a disk.** A restored disk cannot know that it is one, so a restarted gateway counts only after it has caught up. That alone would stop logins after any restart of
  the fleet during an outage. A 128-byte mark in `/dev/shm` proves a disk current until the host reboots, and an answer from every member suffices too.
- **Leases through a tree.** Eight members read the database, and each member polls its parent, with 32 children at most. A reply carries the age of its sender's lease,
  which the caller subtracts from the time of its request, so no two clocks are compared. A stale gateway asks the database and random peers, and about eight ask everyone.
- **Forwarding.** Any gateway may append, by a compare-and-swap on the head. With 40 origins, each batch would hold one change and cost 39 calls, so origins send their changes
  to the first member that answers. A forwarded change names its subject's version, or a request that a paused proposer reads late would undo a later one.
- **Snapshots.** A copy that is behind by more than 4 MB, or on another branch, gets the whole table in one message. Truncating and refilling would leave a disk
  without changes that it had acknowledged. The disk and the database store a snapshot once their blocks outgrow the previous one.
- **The log's clock.** Expiry and overlaps need elapsed time across restarts. Ticks add the proposer's monotonic time since the previous tick, so the sum never runs fast.
  The mark in `/dev/shm` carries that time across a restart.
- **Tokens are unchanged.** They name the time of their session's last end and weight change. The table raises each entry's time above the earlier ones, so the times are
  labels in log order. A revision in the token was rejected: tokens from a key file have only an issue time, and the gateway compares the two kinds.
- **An SQLite file of its own.** At first the log shared the ledger's file. A paused gateway that held its lock then let 1 of 80 ends through in 8 s, and a long query would do the same.
- **Joins are only forwarded.** 90 gateways with etcd on 3 cores took 41 s to confirm a change after they had all stopped and started. Each joiner whose forwarded request failed
  proposed it itself, and called all others four times a second. Now only a reader does, and the same restart takes 7 s. The test for this also showed that former readers kept their connections.

## Rates

[The benchmarks](../docs/benchmarks.md#policy-changes) have the figures. A batch costs one commit and one synced append on each gateway, whatever the table's size: 64 callers
get 3,900 revocations a second for 6.8 cores over all 40 gateways. 779f3ced reached 14 to 22 a second with 1,000,000 entries, on 8 cores. It was not measured on the same machine, because the
benchmark loads this release's `libvuora`, which that commit's gateways refuse; `--session-count 0` avoids that. At rest, both use 0.6% of a core. The first start takes 15 s in place of 2 s,
and the proposer holds a copy of the imported block for each peer. In simulation, 1,000 gateways keep 8 database connections, and the busiest handles 79 calls a second.

## The fault search

`tests/unit/core/policy/fault_search_test.cc` runs 1 to 11 gateways through 60 faults each: kills, reboots, pauses, slow disks, one-way partitions, messages that take 10 s, clocks that
are 100 hours off, retirements, and restored or wiped disks and databases. After each event, a serving gateway must have every change that was confirmed 5 s earlier. Afterwards the fleet
must recover, and then serve without the database and half of its members. A seed takes 20 ms, and `VUORA_POLICY_SEEDS` sets their number.

The search passed at once, which proved little, so these bugs were planted in the code. Three more, in the environment, are permanent tests.

| Planted bug | Failing seeds of 1,500 |
| --- | --- |
| Entry times are not raised | 318 |
| The read quorum is one smaller | 193 |
| An unclaimed database gives a lease | 136 |
| Half of the members confirm | 135 |
| A lease ignores its age at the peer | 39 |
| A lease lasts 6 s | 31 |
| An acknowledgment precedes the sync | 17 |
| A rebooted host's disk counts at once | 12 |
| A forwarded change has no version | 11 |
| Acknowledgments count for any database; no joint quorum; a claim does not store its term | 0 |

The last three need coincidences that the search does not draw, so each of those rules has a directed test, which fails without it. The search also missed a real bug, because peers hid it: a
gateway on another branch ignored the database's snapshot if only the blocks after it were ahead. A directed test of a forced term found it.

## Earlier reproducers

Their fleets now share one archive, because a file on each host is refused. That also ends the halved total after a host's loss. These no longer apply as written:

| Reproducer | Why |
| --- | --- |
| `deleted-bucket-undoes-revocation` | There are no buckets. A unit test damages every byte of the log's file, and a process test deletes it. |
| `migration-drops-old-history` | The query fails until `vuora archive copy` has run. A process test has that step. |
| `reused-id-joins-ended-desktop` | It needs two of four gateways to confirm an end, which now returns 503. The rule that it tests is unchanged. |
| `hung-archive-blocks-admin-api` | Tokens are still issued at once. It also expects each change to return within 1.5 s, but the first waits for the database's timeout of 3 s. |
| `revoked-token-returns-after-72-hours` | It steps the monotonic clock with libfaketime, which stops the timer thread. A unit test has its sequence. |

## Three later corrections

- **Tokens from a fast clock.** An end after a restart missed a key-file token from the future, because only memory held its time. Logging every key-file token would cost a commit for each
  login. A gateway now logs only those that are over a second ahead, as `offline_token_seen`, and the next end of that session takes the time over. `issue_times.v1` is imported the same way.
- **A gateway that has just started.** An end skipped every peer whose last call had failed within 2 s, so such a peer could issue a token that the end then refused. Waiting for all of them would
  slow each end to a second while a host is silent. A refused call fails at once, so that peer is now called again for each block. Only one that timed out, and has sent nothing since, is skipped.
- **Memory of an import.** The proposer sent a block of 20 MB to 39 peers at once, with three copies of each. Smaller blocks would not help, because a peer that falls behind gets a snapshot.
  Updates of 1 MB or more now leave a gateway at 200 MB a second at most, and the peers also fetch from each other and the database.
  With 10 gateways and 1,000,000 entries, the highest peak fell from 1,038 to 705 MB, in one run each.

## What was given up

- Changes need the database and a majority. Before, two disks sufficed. `vuora policy accept` needs the database too.
- A revocation is extended once it refuses a token that would outlast it, so only a token from a clock that was over a day ahead, and that
  nobody presents for 72 hours, can return.
- An overlap that ends while every host is switched off ends by the wall clock only. A backward step then revives the key, until the log's clock has counted the overlap.
- If a restore discards an unconfirmed end from a fast clock, a token that names it outlives a later end with a lower time.

## Storage, connections and clocks

The log is hash-chained revisions in the tables `policy_head` and `policy_log`.
A disk counts as current after a restart only if
`/dev/shm/vuora-policy-*` shows that, and otherwise once it has caught up.

The first 8 members keep a connection to the database for the log. Any other connects at its start, and when it has heard from none of them. At rest, a gateway makes about
3 calls a second to its peers and answers at most 32 pollers, whatever the fleet's size.

- A token names the last end and weight change that its issuer had, and every later one applies to it. Those requests and a rotation
  therefore wait up to a second for every gateway, except one that has been silent since a call timed out within the last 2 s.
  If a gateway that has missed an end issues a token for that session id, the end applies to that token too.
- A token that `--key-file` signs has only its issue time, which a renewal limits to the present. A change applies to it if the change has the
  later time. An end also does if a running gateway has seen the token, or if any gateway accepted it before its issue time.
- The log has its own clock, which advances only by the monotonic time of the gateways' hosts. A session's entry is deleted once it is 72 hours old by that clock and
  by the wall clocks. From then on, the fleet refuses every token that was issued before the entry.
- Earlier keys retire when either clock reaches the end of the overlap, and for good when the log's does.

## Lines of the control plane

The aim was 3,000 lines fewer than the 12,227 of 779f3ce's `src/gateway/admin` and `archive`. It is missed: the same files had 10,592 before they were divided into five directories, and the log's sans-I/O part in
`src/core/policy` has another 2,276. The replaced designs took about 2,900 lines with them. A log with quorums, restores and membership is as large as the table that it replaced, and the ledger's routes,
events, blocks and the import of earlier releases are new. A search for repeated runs of five lines, and for names without a user, found one unused function.
