# Directory on etcd

## Problem

A join or a leave must be known on 1,000 gateways within 5 s, an idle gateway may use 1% of a core, and an etcd that
loses its data must not empty the fleet list.

## Poll or watch

| Option | etcd's work for one change at 1,000 gateways | Verdict |
| --- | --- | --- |
| Poll the revision each second, then list (the starting design) | 1,000 listings of 1,000 keys: about 250 MB of JSON. Computed, not measured. | Not built. |
| Watch | 1,000 events of about 400 bytes | Chosen. |

The starting design said that cpp-httplib 0.11 streams a watch badly. Its `Post` has no streaming overload, but
`Client::send` with a content receiver delivers each chunk as it arrives.

A watch cannot tell a silent member from an unchanged directory. So the watch uses the same member as the lease renewal,
and a failed renewal cancels it. At first, every new watch started with a listing, because after a wipe the last revision
lies in the future, and a watch from it would wait without an error. That was a mistake: see "The overload" below.

The lease is 3 s, renewed each second with a 1 s timeout, so it outlives one silent member. A longer lease leaves too
little of the 5 s. A lease that expires wrongly moves no session, because failover is detected on the data path.

Authentication first shared that 1 s timeout. At a load average of 49, etcd's bcrypt took longer, so a gateway gave up
before each answer, as a large fleet would after a restart of etcd. It now has 15 s, after a 1 s liveness check.

## An emptied directory

"Ignore an empty list" is not enough: after a wipe, gateways register one by one, and each would see a fleet of one, then
two. A directory that lacks the local gateway has evidently lost data. So absences count only once the directory has held
the local gateway for 10 s. The test wipes etcd, and also deletes the prefix under live leases, and sees no list change.

## Measurements

`benchmarks/membership.py`, 30 gateways, 3 etcd members, loopback, 8 cores with a load average of 5 to 15 from builds:

| Change | Runs, s |
| --- | --- |
| Join, from process start | 0.29, 0.26, 0.38, 0.31, 0.31, 0.37 |
| SIGTERM | 0.20, 0.21, 0.20 |
| SIGKILL | 3.58, 3.29, 3.06 |

0.2 s of each is the interval at which changes are published, since each new list goes to every connected endpoint.
An idle gateway took 0.36% of a core, 14 threads and 25 MB, with `max_sessions = 10`.

## The overload at 1,000 gateways

Three of four runs of `thousand_gateways.toml` collapsed ([many-machines.md](many-machines.md)). I first measured what
each call costs etcd 3.4 through its JSON API: the CPU time of three members, with 1,000 entries and one caller at a time.

| Call | CPU time | For 1,000 gateways |
| --- | --- | --- |
| Renewal | 2.4 ms | 2.4 cores. Measured in the fleet: 1.5. |
| Write | 6.7 ms | 13 s, to register with two writes |
| Listing | 28 ms | 28 s, so 25 cores or more at the old retry delay of at most 1.1 s |
| Watch event in a response of its own | 0.16 ms | 0.16 s for one change, and 320 s if every lease expires and returns |
| Watch event in a batch | 0.035 ms | 70 s for the same |
| Check of the newest write, at a given revision | 7 ms | 7 s |

Three loops sustained the overload, and each had a cost of N squared:

- A late renewal cancelled the watch, and the listing that followed made more renewals late.
- Each expiry and each new registration went to every watcher. Each watcher then wrote and synced its cache: 120 MB and
  2,000 syncs for one change, on the disk of etcd's log.
- A gateway that was catching up called every peer, then eight more every 200 ms, and PostgreSQL every second. That is up
  to 40,000 handshakes a second, which kept PostgreSQL from answering.

| Change | What it removes, computed from the costs above |
| --- | --- |
| A start lists once, not twice, with a timeout of 15 s in place of 1 s | Half of the listings, and all that etcd finished for nobody |
| A watch resumes from its revision | Three quarters of the cost of a failed watch |
| After 16 changes in a second, a watch closes for 0.5 to 1 s. etcd sends a watch that is behind one batch. | Four fifths of the cost of a burst |
| Watches, new leases and archive polls back off over up to 8 ms per member | The fleet's retries fall from about 1,000 a second to about 200. Renewals never back off. |
| The cache is written within 30 ms per member | Up to 5 writes a second become one in 15 s |
| A catch-up round samples 8 peers, and about 9 gateways of the fleet try all | 40,000 calls a second become 3,500 |

I ran them only together. On one 32-core VM, the old program had not finished the 20 s scenario after 70 s, with 9,722
failed reads and 384 s of etcd's CPU time. The new one passed, with 45 and 130 s. A mass start still times out
about 400 renewals, but the last failure came one second after the last gateway's start.

Three more runs on a Zen 5 VM with 32 cores passed, with worst resumes of 663, 684 and 665 ms. Alternating runs with 40
gateways took 667, 664 and 664 ms. The back-off has a cost: after an outage of etcd, the last of 1,000 gateways follows
changes again after 9 s, or 17 s if etcd was wiped. docs/operations.md has the other times.

Not built: a few gateways watch and the rest learn by gossip. That takes N squared out of etcd, but adds about 2 s to a
crash that already takes 3.5 of the 5 s.

### When a revision can be trusted

Comparing revisions is not enough: after a wipe, 1,000 registrations bring etcd back to the same revision, and its cluster
id is the same too. So after a failure or a lost lease, the gateway reads the newest write as of its own last revision. If
the key, revision and lease are those that it knows, the history is the same. Otherwise it lists, at a random time in the
full back-off range, by which time most gateways have registered with few watchers to tell.

Wrong guesses:

- I skipped that check for 1.5 s after a burst, because no cluster is wiped that fast. The test's cluster restarts in
  under a second. A lost lease is now the sign.
- The check never saw "future revision". etcd ends its error responses with trailer fields, and cpp-httplib 0.11 reports
  those as a closed connection. That had hidden other errors of etcd as well. The run with 1,000 gateways passed with this
  fault, because its revision caught up, and only the test with three found it.
- A batch merges the loss and the return of the local entry into one change, so it defers the deletions that come with it.

A profile of the running fleet also showed work that grew with the fleet while nothing changed: each poll scanned the list for
deferred removals, and each second rebuilt the set of peer ids. They had 2% of the host's samples, and now follow changes.

## An overload that sustains itself

With 480 gateways and a host of 6 cores for etcd and PostgreSQL, renewals began to fail during the logins, and 4,100 failed over 30 s. Each failure cancelled the
watch, and the new watch first checked the history, which costs three renewals. The next failed renewal cancelled that one too.

A gateway now starts no watch while its renewals fail. 480 idle gateways ran on 12 VMs, and etcd was confined to 2 cores and stopped for 2.5 s. Two alternating runs each:

| Figure | Before | After |
| --- | --- | --- |
| etcd saturated its cores for, s | Over 30, to the end of both runs | 15; 12 |
| Failed renewals | 5,800; 5,155 | 2,226; 1,892 |
| Failed checks of the history | 2,298; 1,829 | 183; 216 |

At rest, etcd then took 0.6 cores. What remains is the expiry and return of the leases, which every watcher is sent. A longer lease would avoid it, and would miss the 5 s
in which a crash must be known. The full-size runs predate this change.

## Times of a change with 1,000 gateways

`benchmarks/membership.py --gateway-count 1000` measures the time until the last gateway knows of a change. These are the
worst times with 1,000 idle gateways and 3 etcd members on the loopback of a 32-core VM:

| Change | Time | Samples |
| --- | --- | --- |
| Start of all 1,000 at once | 7.9 s | 2 |
| Join, from the start of the process | 0.35 s | 7 |
| Leave by SIGTERM; by SIGKILL | 0.22 s; 3.31 s | 4; 3 |
| etcd's return after 8 s; with an empty disk. No list changes meanwhile. | 8.9 s; 17.4 s | 4; 4 |
