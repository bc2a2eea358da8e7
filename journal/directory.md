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
and a failed renewal cancels it. Every new watch starts with a listing. Resuming from the last revision would be cheaper,
but after a wipe that revision lies in the future, and the watch would wait without an error.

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
