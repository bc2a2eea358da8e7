# Loads, peer connections and threads in a large fleet

## Spreading loads

A gateway refers sessions by its peers' zones and free slots. The cost at rest must not grow with the fleet, and a gateway that
becomes full must be known within about a second.

| Option | Cost at 1,000 gateways, computed | Verdict |
| --- | --- | --- |
| Each gateway writes its load to etcd | 0.16 s of etcd's CPU time for each change ([directory.md](directory.md)), so 20 logins a second need 3 cores | Also useless for static lists, and while etcd is down |
| Each gateway polls every other | A million calls a round | No |
| Gossip with a heartbeat in each report | Each gateway receives 1,000 reports a period | Grows with the fleet |
| Gossip of changes, over lasting connections | 3 empty calls a second at rest | Chosen |

etcd and the static list carry the zone too, because the ledger's copies need it before any gossip.

Without heartbeats, nobody would notice that a report is stale. So a gateway that fails to call a neighbor withdraws that
neighbor's load, and a live one refutes the withdrawal with a higher version, as in SWIM. The same rule lets a restarted gateway
overtake its previous run without a clock. The first version had three random neighbors on one thread. Then 5% of the gateways
had no watcher (e⁻³), and one silent neighbor blocked the others for a second. Now one neighbor is the successor by id, and
each has a task.

## Peer connections

Each call was a TLS handshake, 4.7 million instructions on both sides together, and a thread. The ledger's pusher chose two new
peers for each push. Connections are now pooled for 8 s, idle ones wait in one epoll set, and the pusher keeps its peers and
sends at most 50 calls a second to each. Archive writes were already batched, at about two connections a second.

Reuse changes two things. A paused peer now receives a request after its caller has timed out, where the handshake used to fail
first, so the server drops a request whose caller has closed, unless it carries records. And a silent peer shows only at the
reply's timeout, so ledger queries, which may take two minutes, still open a new connection.

## Threads

An idle gateway had 39 threads, 28 of them periodic tasks that mostly sleep. A machine with 32,768 process ids cannot run
1,000 of those. Letting each task's thread exit during a long delay would start a thread for most iterations. A fixed pool would
let a frozen disk block the lease renewal. The tasks now share a pool that grows whenever all of its threads are busy. Each
idle thread sleeps until a different due time, so an iteration usually costs one wake-up, as before.

The cost: if the system refuses threads while storage blocks several tasks, the others wait.
