# An audit on a kernel network

## Problem

The [earlier audits](audit-promises.md) had judges of their own, but read the tables of `vuora run`. So they saw the lab's
relay, link model, desktops and clients, and could not find what those get wrong. This one was written without reading
`lab/check`, from the promises, the README, `vuora.h` and the docs. [docs/audit.md](../docs/audit.md) lists each promise with
its checks, and what is not checked.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Policer | nftables' `limit` adds a second to its bucket, so 64 KB passes 1.3 MB at 10 Mbps. A policer in the forwarder would be one more link model of our own. | `tbf` with a queue of one packet. One second of overload passed 1,313,519 bytes, against 1,314,000 for an ideal one. |
| Delay | The kernel has no netem. | A TAP forwarder of 70 lines, only on links that have delay. 30 ms measured 30.7 ms. |
| Send times | nftables gives only totals. | A capture of the cleartext headers, which has the session and the frame. Its totals must equal nftables'. |
| Ends | The tests' Python bindings would put every session behind one interpreter lock. | One C++ process for each end, compiled against the packages. |
| Other load | Ordinary priorities need an idle machine. | Real-time priorities, and a stall monitor on each core. A stall excuses only a miss that is no longer than it. |
| Proof that checks fail | A broken build for each check is slow, and belongs to the product's authors. | One mutation of a real record for each of the 43 checks, in every run of the short scenario. |

The judges of frames, fair shares, bursts and the ledger come from the earlier audit. Its ten scenarios, its recomputation
of `summary.json` and its test of scenario files' defaults and refusals are deleted, because they examine the lab.

## Faults found in the product

| Finding | Evidence | Result |
| --- | --- | --- |
| A revoked session's records died with its gateway's disk. | nftables counted 1,248 datagrams and the client showed 220 frames. The ledger had no row. | The ends now hand over final records after a revocation. |
| A session on a shared 4 Mbps link had no picture for 14 s. | Its estimate fell to 0.1 Mbps, which its own cursor updates filled. | The rate has a floor. The oldest picture there is 0.45 s. |
| Bursts exceeded 1.25 × a 4 Mbps link by up to 43 ms. | Every real `tbf` passes two packets at once, so short trains read 4.8 to 7.5 Mbps. | The estimator allows for that bucket. |
| Bursts still exceeded it, by up to 15 ms, in 7 of 20 scenarios on a VM with frequent short stalls. | Estimates of 12 and 21 Mbps on 4 Mbps links lasted up to 15 s. | Gone since the gateway checks a doubtful peak rate. |
| An upstream channel got 1.2 to 1.7 of 20 Mbps. | The gateway dropped all but the first segment of each batch. | It had just been fixed. |
| `late` began at 221 ms on a distant link, and the docs gave no bound. | The clients' records | The docs now give that bound. |
| A killed client's last second of frames is missing from a `complete` record. | 1,742 reported and 1,797 shown | Open. The audit allows 1.1 s. |

## Faults found in the audit

- The router used its public address toward the internal subnet, so gateways acknowledged the desktops' TCP through their
  uplinks. That overloaded each uplink, and bypassed the loss on the desktops' side. Three findings were reported and
  withdrawn: shares of 43%, 88% use of a slow uplink, and a gray failure that moved nothing. The first explanation, late
  `tbf` timers, was wrong: a larger bucket changed nothing. The clue was a cut that did not age any picture.
- Those runs do show what happens when traffic that a gateway does not know about takes a few percent of its uplink: equal
  fixed-rate flows drifted to 15.0, 2.6 and 6.0 Mbps. With a plain uplink 2% under the pacing rate, `marginal_uplink`, they
  stay within 10%.
- Faults were injected at a priority below the nodes'. On saturated cores, they began up to 6 s after their recorded time.
- Two new flags in the datagram type hid fragments from `send_deadline`, which once judged 6 cases and passed. `shown_was_sent`
  now requires every shown frame in the capture.
- A gateway fixture's limit of ten sessions left two sessions without a picture, which `first_picture` reported.

## Results

On a 32-core VM, with eight scenarios at once, 0e7e56b passed all 20 scenarios in one run of 119 s. Every check had cases.

| Figure | Result |
| --- | --- |
| Judged | 281,669 outcomes, 739,177 messages, 2,983,209 datagrams, 24,858 windows and 670 flows |
| Inconclusive, because of stalls | 25 of `fair_share`, 1 of `gateway_rate` and 34 of `flow_burst` |
| Worst of 120 resumptions | 1.34 s after a fault, and 1.98 s in a gray failure |
| The short form on two cores of such a VM, at fb4fd27 | 18 of 18 runs passed, in 63 to 71 s without the packaging |

Two figures break no promise but are poor. The link that steps between 20, 5 and 2 Mbps had a picture 1.35 s old, against
0.33 to 0.37 s in earlier runs. A session on a 150 ms path with 2% loss captures its first frame 2.4 to 2.6 s after it opens.

The ends share four virtual cores with the gateways and the kernel's forwarding, and some desktops missed up to 12% of their
ticks there. So the delays that the audit prints are no benchmark.

## After the last changes

Two full runs on a 32-core VM both failed. The short form passed eight of eight beside them, at cb8e080.

- At cb8e080, only `reason_late` failed. [hidden-queues.md](hidden-queues.md) has the cause and the fix.
- With that fix, `reason_late` passed, and four checks failed that had passed before. None is diagnosed.
  - `flow_burst`: by up to 10.7 ms on a distant link, 0.6 ms on a shared one, and 19 ms on one with a bucket.
  - `ledger_sent` in `cuts_clients`: one flow had 16,383 datagrams in the ledger and 16,381 on the wire.
  - `ledger_delivered` in `deaths`, for two flows. For one of them `capture_complete` failed too: the capture had three
    datagrams more than nftables counted, so the audit's own count is in doubt there.

[ledger-tails.md](ledger-tails.md) has the causes of the ledger's three.

## Scenarios and checks

| Scenario | What happens |
| --- | --- |
| `mixed_faults` | A revocation, a kill, a one-way cut, and a host that returns with an old disk |
| `storm`, `*_uplink` | A weighted keyframe storm with 40 ms stalls; the same while the real uplink loses a third of its rate, or is 2% under the pacing rate |
| `deaths`, `pauses` | A kill, and silent deaths with a wiped and an old disk; a 280 ms stall and a 3 s pause |
| `cuts_*`, `gray_*` | A cut, or 12% loss, on each side in each direction; stalls or cuts for 35% of the time |
| `rolling_restart` | Each gateway drains and restarts |
| `old_disk` | The gateway that confirmed a revocation returns from a snapshot, reaches no peer, and is dialed by the revoked session |
| `service_outages` | Sessions start and fail over, and a revocation holds, while etcd and PostgreSQL are down. Both return empty. |
| `narrow_links` | Policed, shared, bursty, changing and 512 kbps links |
| `unusual_paths` | 300 ms of delay, small MTUs with and without ICMP, 10% loss, blocked UDP and bulk channels, with a silent death |
| `endpoint_faults` | Ends pause and restart, and a screen's last change falls into a link outage |

| Source | Promise | Checks |
| --- | --- | --- |
| Promise 1 | Each frame has one outcome, in order. It is intact and decodable, or lost for a true reason. | `frame_order`, `has_outcome`, `checksum`, `reference_decoded`, `reason_*` |
| Promise 2 | Nothing is sent or shown after 250 ms, and the screen becomes current. | `send_deadline`, `shown_was_sent`, `show_deadline`, `screen_refresh` |
| Promise 3 | The uplink is used and shared within 10%, and bursts are bounded. | `fair_share`, `gateway_rate`, `gateway_burst`, `flow_burst`, `link_rate` |
| Promise 4 | The ledger balances, matches nftables' counts and the clients' frames, and reads the same from every gateway and from PostgreSQL. | `ledger_*`, `metrics_sent`, `capture_complete` |
| Promise 5 | Sessions resume in time at a keyframe, move only with cause, and have a picture. | `resume_*`, `keyframe_size`, `move_has_cause`, `picture_age`, `first_picture` |
| README | A storm does not freeze a light user's cursor for 167 ms. | `cursor_freeze` |
| C API | Messages are intact and in order. Input and channel bytes arrive once, and so does the newest cursor. | `message_*`, `reliable_delivery`, `channel_reset`, `cursor_newest` |
| Admin API | A revocation closes its session and survives wiped and old disks. No log holds a token. | `revocation_*`, `log_has_no_token` |
| Operations | No process crashes, a drain ends, and a restarted gateway serves again. | `exit_code`, `run_completes` |

Nodes run at real-time priority, and a monitor on each core records when the machine withholds it. A missed time or rate
is `inconclusive` if such stalls were at least as long as the miss. Stalls of over 300 ms in 2 s are a fault of their own.
A move that names such a fault is then inconclusive, unless every core stalled so much that no gateway was healthier. So are
a channel's last bytes if it was still making progress at the close, and a mutation that only changes cases that stalls have
already broken.

For a flow that used the TCP fallback, the ledger may exceed the UDP counts by its TCP traffic. If a cut kept the
  gateway's answers in its socket, it may exceed them by three path challenges for each tunnelled datagram that it received.
