# Audit of bad peers, limits, outside assumptions and defaults

A model that wrote none of the audited code read it, then tested what it suspected. The gateway's shard and worker had
no tests of their own before.

## Faults found

| Fault | Found by | Fix |
| --- | --- | --- |
| A gateway whose interface MTU is under 1,500 got `EMSGSIZE` for the MTU probe and retried it every 1 ms, ahead of the capacity probes. A larger size carried from another gateway would have stopped all video. | Reading | MTU discovery takes a refusal as a loss. Tested on the virtual clock only. |
| On a wildcard bind, the kernel chose the reply's source address, and a connected client drops any other than the one it dialled. | Reading | `IP_PKTINFO`, with the local address of the client's TCP connection. |
| By default, any local user could issue tokens through the admin API. | Reading | A generated bearer token. The `Origin` and `Host` checks became dead code. |
| An audio flood raised another session's p99 from 6.25 to 16.25 ms on a 20 Mbit/s uplink: the rate limit's 250 ms depth left at once, ahead of all video. | Test | A session's urgent datagrams leave at 4 Mbit/s. A smaller depth would have dropped the audio that a stall delays. |
| Nothing limited the records of one stream, and one read could hold 4,000. | Reading | A rate limit that stops reading. Closing would have hit a correct peer after a stall. The desktop keeps its cursor and audio under it. |
| Nothing limited a session's reconnections, and each costs a ledger slot and a stored record. | Reading | 32 a second. |
| A 4 MB handover decoded to about ten times its size before its count was checked. | Reading | Only 16 KB of a record is decoded. |
| Arithmetic on a null pointer in a prefetch. | Fuzzing | Skipped while the list is empty. |
| A stored negative intent gave negative totals, whose sum overflowed. No peer can store one. | Fuzzing | Clamped, as the other counters are. |
| A gateway's forged times could overflow the clock offset. | Reading | Implausible samples are ignored. |
| A desktop could make the viewer's decoder allocate gigabytes. | Reading | `max_pixels`. It has no test. |

Wrong guesses: I wrote a rate limit for handovers, and removed it because the ledger has one. The session fuzzers first
passed with 157 edges, because their set-up threw `InputError`, which the parsers may throw. It is now a finding there,
and `scripts/fuzz` prints the edge count.

## Another session's latency

`session_gateway/bad_peer_test.cc` asserts on the virtual clock that p99 does not double. That clock has no CPU cost, so
`build/benchmarks/bad_peer_latency` measures one session on loopback beside a bad peer on the same worker. Each cell is
the p99 of 500 frames of 4 KB, in ms, on an 8-core virtual machine that was not fully idle.

| Bad peer | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| None | 0.44 | 0.68 | 0.62 |
| 17,000 forged datagrams a second, each of which costs a key derivation | 0.68 | 0.76 | **1.45** |
| 5,000 stalled handshakes | 0.54 | 0.64 | 0.82 |
| Flood of cursor records, from a desktop with no client | **1.14** | 0.56 | 0.97 |
| The same with audio | 0.52 | 0.60 | 0.90 |
| Flood of requests whose replies are never read | 0.70 | 0.83 | **1.25** |

Three of the 15 doubled, by at most 0.83 ms, and no case did so twice. The median stayed between 0.27 and 0.34 ms.

## Outside assumptions

This audit checked the libraries' rules from memory, and missed what [outside-assumptions.md](outside-assumptions.md)
later found in their manuals.

## Open

- UDP has no limit per source, so a flood that saturates a worker affects all of its sessions.
- A peer that opens over 2,048 connections within another's round trip evicts that handshake.
- No fuzzer covers the values in a run table's rows, the messages between the lab's own processes, or a gateway's own
  counter slots in shared memory.

## Ten minutes of fuzzing, and the soak

All 11 targets ran for 600 s each under ASan and UBSan without a finding, on a build from before the last estimator and
ledger fixes. The three session targets are slow, and saw only 64,000 to 92,000 inputs. The parsers saw 0.7 to 62 million.

`benchmarks/soak.py` ran `soak.toml` for 30 minutes, on a build from before the rate limits above, and all five promises
held. It is small: 26 sessions, 178 endpoint restarts and 90 gateway faults. The gateway that never restarted:

| Time, s | Resident, MB | Descriptors | Data directory, MB |
| --- | --- | --- | --- |
| 59 | 35.9 | 37 | 7.2 |
| 1,121 | 43.5 | 45 | 9.1 |
| 1,770 | 43.6 | 40 | 10.1 |

The directory grows by the ledger's history, 90 KB a minute, which only its 30-day retention bounds. Reading and checking
that run took about two minutes on a busy machine, which I did not profile.

## Second audit

The question for separate machines: do the soak, the fuzzers, the bad-peer latency and the fault and link tables hold on
the final code? Each timed run needs an 8-core host to itself, and the soak occupies one for 30 minutes.

| Fault | Found by | Fix |
| --- | --- | --- |
| Forged datagrams counted as load, which turned on the 1 ms deferral of input for every session. | `bad_peer_latency` | Rejected datagrams, and a stream's events beyond 500 a second, do not count. The other session's median fell from 0.61 to 0.22 ms, in one run each on a busy host. |
| The thread count fell by the mean load, so a flooded worker would overload its neighbour's thread every 200 ms. | Reading | It follows the busiest thread. |
| The wake interval grew with the worker count, to 1.28 ms. | Reading | It is at most 0.6 ms. |
| A peer that never reads cost one failing `sendmsg` for each reply. | Reading | Consecutive replies share one flush. |
| The prefetch did arithmetic on a null pointer again, because the first fix was in one caller. | Fuzzing | `prefetch_bytes` skips it. |
| Invalid UTF-8 in a bad trace field or flag aborted the program, in fmt 9's `{:?}`. | Fuzzing | `quote_text`, wherever no parser has validated the text. |
| A key rotation near the year 2262 overflowed the retirement time. | Reading | The sum saturates. The new fuzzer first missed it, because my seed lacked a length byte and never decoded. |

Still open: an authenticated client's flood of valid datagrams counts as load. A UDP flood that saturated a worker made
it read up to 16,384 datagrams for each send slice. A read now ends after 64 rejected datagrams.

Every run below is of commit 220ca5e, on the loopback of 8-core EPYC VMs, and none was repeated.

| Runs | Result | Steal time, % |
| --- | --- | --- |
| Bad peers, 3 with one worker and 3 with four | One p99 of 30 doubled, from 0.90 to 1.91 ms. With no bad peer it varied from 0.75 to 1.14 ms. | 0.2 to 0.6 |
| Fault table, 3 | Every row met its target. | 10.6, 4.2, 10.2 |
| Access links, seeds 1, 861407 and 861408 | Every row met its target. | 2.6, 3.0, 1.9 |
| `storm.toml`, 3 | Exit 0. Light p99 2.41, 3.34 and 3.61 ms; payload at least 87.5%. | 2.4, 3.8, 4.3 |
| `weighted.toml`, 3 | Exit 0. Spread 3.24, 4.67 and 4.96%; payload at least 88.1%. | 0.7, 1.3, 0.6 |
| `restart.toml`, 3 | **Exit 3**, with the cores 73 to 79% busy on average. Worst resume 5.2, 3.1 and 7.1 s. | 0.1, 0.2, 0.5 |
| `stall.toml`, 3 | **Exit 3**, with the cores 87 to 89% busy. 13,352, 12,860 and 14,088 frames expired. | 0.2, 0.5, 0.5 |
| 15 fuzzers, 600 s each | 14 passed, with 138,000 to 50 million inputs. **`trace` aborted** within seconds. | 0.9, 2.3 |

With `quote_text` (6390784), `trace` passed 600 s and 1.2 million inputs.

### The soak with 520 sessions fails

`benchmarks/soak.py --scale 20` ran once, at 3.9% steal time, and **exited 1**: 1,644 of 4,185 windows broke
`fair_share`, by up to 46%. The third audit repeats it.

- `fair_share` first broke at 809.63 s, when session 315 got 14.3% over its share on gateway 0, whose uplink was full.
- After 140 of the 178 restarts of 80 endpoints at once, the worst resume exceeded 2 s. The longest took 6.9 s.
- `true_reason` was inconclusive in 174,357 cases, first for `no_gateway` in a session that had one. `resume_time` was
  in 41 of 4,113. The rig was at most 37 ms late, so it is an unlikely cause.

A lead: from 809 to 811 s, 80 sessions that captured no frame received 73 of gateway 0's 192 Mbps. I suspect capacity
probes to restarted clients that wait for a keyframe grant, but did not confirm it.

The 520-session soak's failure does not appear in a simulation of its first 70 s with 280 sessions, before or after the
scheduler and probe changes. No gateway is above 61% there, so a reproduction needs the later groups too.

## Third audit

| Fault | Found by | Fix |
| --- | --- | --- |
| A truncated or garbled `synchronized` file read as a shorter list of peers, so a gateway could serve without a revocation. | Reading | It is refused, with the remedy. |
| A state file with holes raised `SIGBUS` on a full file system, and a failed allocation could leave a size that every restart refused. | Reading | The size is set first, and every open allocates. |
| The split of a stall's debt starved light flows. | Fault table | See below. |

Read and left as they are: two endpoints that share a state file overwrite each other's records, and truncating it raises
`SIGBUS`. The archive keeps the rows of a removed key, and deleted rows go undetected. Two gateways that create
`policy_buckets` at once in PostgreSQL can conflict, and the loser retries. I found no data race by reading.

### A light flow starved after a stall

The first fault table of d7850a1 had gaps of 187 to 300 ms on other gateways in 4 of 14 cases, at 12 to 22% steal time.
Fourteen runs of `failover.toml` on quieter hosts stayed under 137 ms. With real-time processes that took 20% of each core,
5 of 10 had gaps of 167 to 333 ms. A 15 KB frame waited up to 230 ms for its first datagram, while the video flows kept sending.

Overloaded flows are guaranteed a part of all that is sent, by the last measured demands. Just after a failover those parts
can exceed the whole, so one of them is always due, and a light frame over a lookahead never reaches the head. I simulated
`failover.toml` with five patterns of pauses on the survivors, from 5 ms in 25 to 40 ms in 200:

| Option | Longest gaps, ms | That session's longest wait, ms | Regression seed 700888 |
| --- | --- | --- | --- |
| Before | 173, 122, 126, 174, 192 | 137 | Passes |
| `debt_policy = "forget"` | 116, 124, 115, 137, 141 | 38 | Not run |
| Light flows get the same guarantee | 126, 150, 169, 150, 167 | 55 | Share off by 10.7% |
| A turn after waiting half a lookahead | 139, 136, 140, 141, 173 | 59 | Share off by 10.3% |
| **A turn after waiting a lookahead** | 132, 131, 141, 142, 177 | 64 | Passes |

That seed decided between the last two, so its margin is probably small. The turn is a floor of about 40% of the share in the
unit test, whose first limit of 30 ms was a wrong guess. 2,000 new search seeds passed with and without the change. Under the
same preemption, 1 of 10 real runs still exceeds 167 ms, with 226 ms for a 74 KB frame.

### Runs

All ran on the loopback of 8-core EPYC VMs. ca14f58 has that fix, and the endpoints' dialling of former members. The docs take
the fault and link tables from it, and the other figures from d7850a1.

| Runs | Commit | Result | Steal time, % |
| --- | --- | --- | --- |
| Fault table, 1; access links, seeds 1 and 5521 | 5ed6bc6 | Every row met its target. The oldest picture in a drain was 428 ms. | 0 to 17 |
| Fault table, 3 | d7850a1 | **Four gaps over 167 ms** in the first. The others met every target. | 12, 2.2, 2.2 |
| Fault table, 3 | ca14f58 | Every row met its target. | 1.0, 1.4, 0.8 |
| Access links, 3 seeds | Both | Every row met its target. | 1 to 9 |
| Soak, 520 sessions | d7850a1 | Exit 0, but `fair_share` **judged no window**. | 3.5 |
| 18 fuzzers, 600 s each | d7850a1 | No finding in 124,000 to 45 million inputs. | 0.2 |
| Bad peers, 6 | d7850a1 | No p99 doubled. The closest went from 0.455 to 0.902 ms. | 0.2 |
| `storm.toml`, 3 | d7850a1 | Exit 0. Light p99 1.80, 2.09 and **5.12 ms**. | 1.0, 1.3, 10 |
| `storm.toml`, 3 | ca14f58 | **Exit 3**. Light p99 22.9, 9.6 and 9.0 ms. | 29, 20, 13 |
| `weighted.toml`, 3 | d7850a1 | Exit 0. Spread 3.7, 4.5 and 3.8%. | 0.8, 0.3, 0.3 |
| `weighted.toml`, 3 | ca14f58 | Exit **3**, **3**, 0. Spread 6.8, 9.4 and 3.9%. | 25, 17, 4.5 |
| `restart.toml`, 3 | d7850a1 | Exit **3**, 0, **3**. Worst resume 1.72, 1.57 and 1.89 s. | 0.4, 0.8, 0.2 |
| `restart.toml`, 3 | ca14f58 | **Exit 3**. Worst resume never, 8.8 and 8.9 s. | 5.8, 2.8, 1.4 |
| `stall.toml`, 3 | d7850a1 | **Exit 3**. 1,101, 10,613 and 10,548 frames expired. | 0.2, 0.4, 0.1 |
| `stall.toml`, 3 | ca14f58 | **Exit 3**. 13,898, 13,485 and 16,587 frames expired. | 6.3, 2.0, 1.1 |

The four scenarios of ca14f58 all ran on one VM, the fifth below. To tell a slow host from a regression, both commits ran
back to back on six VMs. That VM fails `restart.toml` with both, and the storm's p99 follows the steal time.

| Figure | d7850a1 | ca14f58 |
| --- | --- | --- |
| `restart.toml`: worst resume, s; bold is exit 3 | 1.26, 1.47, 1.50, 1.28, **never**, 1.81 | 1.15, 1.16, 1.19, **2.09**, **8.11**, **1.69** |
| `storm.toml`: light p99, ms; all exit 0 | 1.54, 4.68, 3.04, 2.04, 3.25, 3.65 | 1.53, 5.43, 2.16, 1.88, 3.94, 7.17 |
| Its steal time, % | 0.3, 6.1, 4.2, 0.9, 2.6, 6.1 | 0.2, 7.9, 1.8, 0.8, 4.7, 18 |

### Every sample of the bad-peer runs and of the soak

The p99 delay of a light session, in ms:

| Bad peer | 1 worker | 4 workers |
| --- | --- | --- |
| None | 0.75, 0.72, 0.46 | 0.63, 0.60, 0.58 |
| Flood of about 28,000 forged datagrams | 0.73, 0.63, 0.39 | 0.51, 0.47, 0.67 |
| 5,000 stalled handshakes | 0.78, 0.45, 0.90 | 0.53, 0.41, 0.55 |
| Flood of cursor records | 0.59, 0.57, 0.76 | 0.65, 0.58, 0.62 |
| Flood of audio records | 0.64, 0.50, 0.71 | 0.59, 0.74, 0.86 |
| Flood of requests whose replies are never read | 0.70, 0.68, 0.53 | 0.54, 0.72, 0.62 |

| Time, s | Resident, MB | Descriptors | Data directory, MB |
| --- | --- | --- | --- |
| 59 | 69 | 316 | 9.1 |
| 590 | 84 | 466 | 15.3 |
| 1,298 | 90 | 347 | 24.7 |
| 1,770 | 90 | 413 | 28.9 |

In that soak, the busiest gateway sent 75% of its uplink, and its shown payload was 45%. The worst resume took 1.1 s after a
kill, 1.3 s after a pause, 0.3 s after a drain, and 1.8 s after 80 endpoints restarted together.

## Fourth audit

All runs are of ce1467c, on the loopback of seven 8-core EPYC VMs. The question for separate machines is the second audit's.

| Fault | Found by | Fix |
| --- | --- | --- |
| A use after free in the client. After a `Welcome` with connection id 0, which only a faulty gateway sends, the link could become the primary and was then freed without clearing that pointer. | `bad_gateway`, after 50,000 inputs. The three earlier audits had missed it. | The primary is always retired. |
| Any JSON number was cast to a gateway id: 6e71 was undefined behaviour, and -1 named another gateway. | The new `fleet_member` | Only a 32-bit unsigned integer is accepted. |

The other 19 fuzzers passed 600 s each, with 110,000 to 39 million inputs. `archive_record` and `etcd_response` are new too,
and `ledger_log` now also scans for one session. With the fixes (a489dae), `fleet_member` and the three session fuzzers
passed another 600 s, the two failing ones from their earlier corpora.

| Runs | Result | Steal time, % |
| --- | --- | --- |
| Fault table, 3 | All exit 0. **Three light gaps of 187 to 216 ms**, at 18 to 23% steal time, and **one picture of 513 ms** in a rolling restart, at 11%. A first attempt printed nothing, because I had left out `libvuora.so`. | 0.2 to 23 |
| Bad peers, 6 | **Four of 30 p99s doubled**, in bold below. | 0.04 to 0.5 |
| Soak, 540 sessions | **Exit 1**: `fair_share` broke in 104 of 250,619 windows. Every other clause held. | 2.2 |

The soak's first broken window began at 970.51 s, as a killed gateway's sessions arrived. In one quarter of that second, two
resident flows of equal weight sent 11.9 and 5.1 Mbps; half a second later they were equal. I did not find the cause, or look
at the other windows. Resident memory still rose by 1.8 MB in the last nine minutes, while sessions were joining.

The p99 delay of a light session in each bad-peer run, in ms:

| Bad peer | 1 worker | 4 workers |
| --- | --- | --- |
| None | 0.48, 0.69, 0.57 | 0.82, 0.82, 0.84 |
| Flood of about 28,000 forged datagrams | 0.73, 0.53, 0.61 | 0.51, 0.73, 0.62 |
| 5,000 stalled handshakes | 0.46, 0.51, 0.71 | 0.59, 0.67, **2.50** |
| Flood of cursor records | 0.50, 0.49, 0.91 | 0.94, 0.86, 0.90 |
| Flood of audio records | 0.62, 0.62, **1.52** | 0.91, 0.98, 1.24 |
| Flood of requests whose replies are never read | 0.58, 0.55, 0.69 | **1.82**, 0.80, **1.89** |

To tell noise from a regression, ca14f58 and ce1467c then ran alternately, 12 times each on each of two other VMs. Of 60
figures each, 3 and 0 doubled at 0.2% steal time, and 13 and 8 at 1.4%. With no bad peer, p99 reached 2.9 ms. So I see no
regression, but the p99 of 500 frames on these VMs cannot show that the delay never doubles.

## Latency beside a bad endpoint, the flood filter and the soak

`build/benchmarks/bad_peer_latency [WORKER_COUNT]` measures the p99 delay of 500 frames of 4 KB on loopback while another
peer misbehaves. These are the worst of three runs of commit d94a282 on an 8-core EPYC VM, in ms.

| Bad peer | 1 worker | 4 workers |
| --- | --- | --- |
| None | 0.72 | 0.69 |
| Flood of about 29,000 forged datagrams | 0.48 | 0.58 |
| 5,000 stalled handshakes | 0.62 | 0.62 |
| Flood of cursor records | 0.71 | 0.71 |
| Flood of audio records | 0.64 | 0.70 |
| Flood of requests whose replies are never read | 0.55 | 0.74 |

If over 5,000 rejected datagrams a second overflow a worker's buffer, the worker attaches a socket filter within about 0.3 s. It passes
each client's session id from that client's address, unless those exceed 20,000 datagrams a second, and 1 in 64 other datagrams. Its drops count as
`receive_socket_overflow`.

`benchmarks/soak.py --scale 20 --interval-s 59` runs 540 sessions for 30 minutes, while endpoints restart and three of four
gateways keep failing. It prints the fourth gateway's memory, descriptors and disk use. **It fails `check`.** In one run of
commit e205eca on 8 cores of a VM that other tests overloaded, `true_reason` broke in 49 of 934,041 cases, `send_deadline` in 2 of 23.6 million,
and `failover_cause` in 1 of 8,212. These are not traced. In a run of d94a282, only `fair_share` broke, by up to 19%, and its memory rose
from 72 to 98 MB up to the overload, and by 1 MB in the last ten minutes.
