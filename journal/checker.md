# What `vuora check` takes the promises to mean

Most clauses are direct comparisons. These needed a decision. The rejected readings were rejected by counterexample, not by
building them.

## Who is backlogged, and what is its share

| Reading | Why not |
| --- | --- |
| Backlogged while the gateway's own queue is not empty | A gateway that sheds everything is never judged. |
| Backlogged if the window's mean offer exceeds the share | One 4 MB frame at the window's end makes an idle flow "starved". |
| Shares from the window's mean offers | A storm that starts in the middle of a window is owed bytes from before it began. |
| Shares from what the others sent | A heavy flow that starves a light one gets a larger share, and passes. |
| Shares from the fluid model alone | It knows no parity or probes. On `access_links.toml`, 55% of a lossy light session's wire bytes are overhead. |
| **A fluid model decides the backlog; the others' demand is what they sent, but at least 90% of the model's service** | Chosen. |

On the simulated product, the chosen reading separates the schedulers with room on both sides:

| Run | Windows that fail | Other |
| --- | --- | --- |
| `weighted.toml` | 0 | Worst error 6.0%, through the stalls; spread 2.9% |
| The same with `scheduler = "fifo"` | 32,391 of 33,387 | |
| The same with `debt_policy = "dump"` | 0 | `gateway_burst` fails at the end of the first stall |
| `storm.toml` | 0 | |
| The same with `scheduler = "fifo"` | 29,680 of 31,422 | |

On a shared link that is the bottleneck, only the sum is judged. The promise divides the gateway's pacing rate by weight, and the
design divides such a link equally, so the promise cannot be about that division. The cost: one session starved by its neighbours
there shows only in Jain's index.

## When the rig is at fault

Real runs that kept every promise had a worst rig lateness of 10 to 26 ms, so a limit on the worst lateness would reject good
runs. The rule is the share of the run spent over 20 ms late, or a delay that coincides with a miss and is as long.

## Wrong first guesses

- **A drain timed like a fault.** 46 of 120 sessions of `rolling_restart.toml` failed while their frames kept flowing, because the
  gateway spreads its moves over 3 s. The clock now starts at the draining gateway's last frame.
- **Only a relay overflow excuses a failure.** A real `restart.toml` whose relay was late for 98% of the run gave exit code 1, for
  `gateway_failed` reasons with no injected fault, among others. An overloaded rig is a fault that no event records, so every
  clause that depends on timing is now inconclusive there.
- **Every datagram before a shown frame must be `delivered`.** The fault search found two seeds in which the gateway and then the
  client died before the client's record reached anyone, and two in which a reordered datagram was still in the link at a kill.
  The ledger had the best evidence that existed. Both cases are exempt, around the kill only.
- **Each event judged alone.** The search overlapped pauses of 299 and 288 ms, which is one 579 ms fault, and paused a client while
  its failover keyframe arrived. A late keyframe still fails promise 5 if the client was running: the promise says "shown".
- **Spare slots counted at the time of the fault.** With one gateway there are none then, so a slow resume after its restart was
  exempt. The checker's own test found it. Slots are now counted when the 2 s start.
- **Any later kill excuses a missing `sends` row, and `no_gateway` needs no fault.** Both were lenient, and were tightened on
  rereading.

## Speed

Each table loads on its own thread, and each group of clauses runs on its own. The fluid model keeps 128 steps of history, so its
memory does not grow with the run. The tables themselves stay in memory; a run of 30,000 sessions for several minutes would need
them streamed by session.

## Which failures a slow rig can explain

A host lacks CPU time when its cores are under 15% idle, or the hypervisor takes over 15% of their working time. Only the
failed case's path counts: its desktop and client process, and the hosts of the session and its gateways.

| Failed clause | Inconclusive if |
| --- | --- |
| `send_deadline`, `queue_time` | A host on the path lacked CPU time during the case, for at least as long as the miss. |
| `show_deadline`, `fair_share`, `pacing_rate`, `resume_time` | The path was late or lacked CPU time for that long, or an overloaded process on it was late during the case or the 2 s before. For a flow above its share, the paths of the gateway's other backlogged flows count too. |
| `true_reason`, and promise 5 except `resume_keyframe` | During the case or the 2 s before, a delay of 300 ms on the path caused a failover, or an overloaded process on it was late, or a host on it was delayed that lacked CPU time for over 10% of the run. |
| `one_outcome`, for a missing outcome | Such a process or host was delayed from 2 s before the capture on. |
| `flow_burst`, `gateway_burst` | The gateway's relay is overloaded, and was late in the last 2 s. |
| `ledger_sent`, `ledger_delivery` | The socket of the gateway's relay overflowed. |
