# An independent audit of the promises

`vuora check` was written beside the product, and parts of it were narrowed after failures. `scripts/audit` was written without
reading it. It uses only the scenario file and the contractual columns of `vuora export`, on scenarios that use every action
and every key but `video`, simulated and real. It also recomputes `summary.json`, compares the report with it, and tests the
defaults, refusals and exit codes. The FIFO scheduler is its negative control. Process tests compare `/metrics`, `status`, the
archive and the kernel's counters with the ledger.

The sections up to "The second audit" describe the code as it was at the first one.

## Faults found

The real runs shared 8 cores with builds, at a load average of 30 to 45. A quiet host would have hidden the first two.

| Fault | Cause | Fix |
| --- | --- | --- |
| Every backlogged flow got up to 17% under its share. | The gateway often woke 2 to 4 ms late. Its 1 ms bucket turned the rest into debt, faster than 3.5% of headroom repaid it. | Debt over 45 ms deepens the bucket, within the 5 ms ceiling. Forgiven debt in three concurrent pairs of runs: 7.7, 4.1 and 13.6 MB before; 1.6, 1.7 and 5.0 MB after. |
| A flow on a steady 12 Mbps link fell to 6 Mbps. | One overflow of a 50 ms queue looked like a shallow buffer, which set the pacing gain to 1 for many seconds. Each wrong decrease of the estimate then stayed. | Tail loss shrinks bursts only under 10 ms of queue delay. The first guess, a corrupted base delay, was wrong. |
| A restarted client was paced at 33.6 Mbps on a 20 Mbps link. | The desktop discarded the estimate, and the checker exempted the case. | An estimate under the initial one is kept. Only a restart of both ends is exempt. |
| A simulation reported a 204 ms stall. | An idle gateway takes no samples. | A gap is a stall only if traffic was offered. |

## Faults that remain

- On the overloaded host, `fair_share` still missed by -10 to -11% in 29 of 9,329 windows, against 2,045 of 9,496 before.
- In one real run, a flow that kept its link's queue full sent 10.4% over the capacity. The probable cause is that its own queue
  becomes the base delay after 5 s.
- In another, flows of weight 1 got 13 to 18% over their share while a flow of weight 20 left part of its own unused. That flow
  was shedding and waiting 6 frames for each keyframe. The simulation passes.
- A late relay reads several tunnelled datagrams with one timestamp, which showed as a 5.4 ms burst.

## Tests that were narrowed after a failure

| Change | Verdict |
| --- | --- |
| A drain is timed from its last frame. | Valid: a drain is no fault. The audit times it from the event, and it passes. |
| An overloaded rig makes every timed clause inconclusive. | Valid: it gives exit code 3, never 0. |
| A killed client's unreported tail, and datagrams that a reordering link held at a kill, are exempt. | Valid: no process has better evidence. |
| Overlapping pauses are one fault, and a paused client may decode its keyframe late. | Valid. |
| A killed gateway's discards were never judged. | Tightened: only the loss of its disk is exempt. |
| The fault search draws only keyframes that cross their link in 120 ms. | Valid. With forced keyframes of up to 500 KB, about 95 seeds added one failure, which promise 5 defines as one. Keyframes of 150 to 900 ms on 4 and 20 Mbps links kept every promise. |
| Tail repair from 65 to 100 ms, the tunnel switch from 1.5 to 2 s, and no carried estimate near 0. | Hid regressions. The product was fixed and the limits restored. |
| A last frame that is lost whole is repaired 35 ms later. | **Looser.** It is the cost of less frequent feedback. |
| The first estimate of a 300 Mbps link is within 15%, not 10%. | **Looser.** It is the cost of smaller probes. |
| Under jitter, a light flow need not pace at half of the capacity. | **Looser.** The estimator misses that limit. |

The last three limits are no part of the five promises. All three were later restored, by changes to the product
(journal/pacing-limit.md, journal/repair.md).

## The audit's own errors

It first judged a flow as backlogged in a window whose first part had no overload, took a frame's pacing rate for a point sample
although repairs overlap later frames, and expected `delivered` for datagrams that reached a closed socket. It also required
the first frame shown after a move to be a keyframe, but promise 2 has a late keyframe decoded. It now accepts that, and times the
resume to a keyframe that is shown.

## Repeated after the last change

On a 32-core VM, all four scenarios passed, simulated and real, with no violation in 2.6 million cases. The real
`uneven_shares` failure did not recur there, and was not diagnosed.

The fault search on the same build failed 162 of 10,000 new seeds (docs/simulator.md). journal/fault-search.md has their causes. Those
with a wrong count, reason or outcome:

| Clause | Seeds |
| --- | --- |
| `ledger_sent` | 201065 201568 201591 202108 204088 205184 205339 205388 205920 207987 |
| `ledger_delivery` | 204576 206011 206977 207987 208507 209653 209701 |
| `true_reason` | 205487 209653 |
| `one_outcome` | 206141 |

## The second audit

Its auditor, a model, had written neither the product nor the first audit.

### What is promised, and what judges it

| Promise | Checks of `scripts/audit` |
| --- | --- |
| One outcome per frame; complete, in order, reference decoded, true reason; input in order | `1 *` |
| 250 ms from capture, for sending, queueing and showing | `2 *` |
| Weighted share within 10%; flow and gateway bursts; pacing at most 1.25 × the link | `3 *` |
| The ledger balances and equals the wire, within one send call or 100 ms after a crash | `4 *` |
| A keyframe within 2 s of any fault, also with etcd and PostgreSQL down; no move without a cause | `5 *` |
| `/metrics`, `status` and the kernel count what the relay counts | `counters *` |
| `summary.json` and the report are true; defaults, refusals and exit codes are as documented | `summary *`, `interface *` |

Not judged here: the benchmark figures, tokens and revocation, limits, media, and the reasons `shed`, `superseded`,
`deadline_expired` and `keyframe_too_large`, for which only the gateway has evidence. Of the live counters, only `sent` and
shown frames are compared.

New are two scenarios (`overlapping_faults`, `counted_fleet`), the live counters, and a mutation for each of the 43 checks of a
run's records. Every check reports its mutation.

### The fault found

After a stall, the debt split served overloaded flows out of tag order and still charged their start tags. Sessions that then
failed over to that gateway kept the virtual time back, and three flows sent nothing for 450 ms. A real `counted_fleet` run on a
busy host showed a share error of 81%, which `check` called inconclusive. The simulator repeats it with a 40 ms pause at 10 s:
48%, and 4.3% with the lead capped at two lookaheads. Twenty smaller scenarios did not reproduce it.

### Verdicts on changed clauses and tests

| Change | Verdict |
| --- | --- |
| `fair_share`: repairs, probes and messages join the fluid queue. | Valid: the promise counts wire bytes. |
| `fair_share`: a window's capacity is at least what the gateway sent. | **Weaker; tightened.** A backlogged flow raised its own ceiling: beside 80 of 96 Mbps of light traffic, 22% over its share would pass. Only debt repaid to other flows now counts. Seeds 1 to 500 give the same result. |
| `ledger_sent`: a cut-off host's last 100 ms are those of the flow's traffic. | Valid: it is the promise's wording. |
| `ledger_sent`: up to 1 s is exempt if the desktop is killed too. | **Weaker; removed.** Seed 110698 is an open failure. |
| A host that lacks CPU time makes timed clauses, reasons and missing outcomes inconclusive. | Valid as an exit code, which is never 0. It also labelled the fault above, so inconclusive is no evidence for the product. One process test could no longer fail on a missing outcome; **restored**. |
| The same for `ledger_delivery`. | Reverted before this review. |
| A keyframe that a fade under 4 Mbps stops is `deadline_expired`, or `shed` if it obeyed its budget. | **Departs from promise 5's wording**, which names `keyframe_too_large`. The reasons are true and promise 5 does not cover such links, but `keyframe_size` passes there by a new label, not by a frame shown. |
| Slow start: pacing is 3 × an estimate of at least 29.9 Mbps, in place of over 80 Mbps. | Valid. The estimate has lost its upper bound, which was a precondition. |
| A closing desktop's test counts only the primary's record; an empty archive is an error; `sends` rows merge by frame; the send call's limit is the gateway's constant. | Valid. |
| The three loosened transport limits. | Restored: 65 and 90 ms; 10% at 300 Mbps; half of the capacity under jitter. |
| The fault search's draws. | Unchanged. Eleven open seeds run in CI as skipped. |
| The audit's `resume_keyframe` accepts a late keyframe. | Valid, since promise 2 has it decoded and `resume_time` still needs a shown one. It accepted incomplete late frames too; **tightened** to those with the right checksum. |

This auditor changed two of the audit's checks after they failed:

- After a flow's last frame, `flow_burst` assumed the highest recorded rate, but probes still raise the rate then. The bound
  there is now the promise's 1.25 × the link's capacity. `vuora check` exempts that period.
- A new check required a gateway's `shown_frames` to be exact. It lacked 52 of 3,806 frames on a gateway whose inbound traffic was
  cut. The metric counts what clients reported to that process, so frames shown around its faults may now be missing.
  `vuora ledger` had all 3,806.

### Results

Each real repeat is six scenarios and 3.0 million cases, on loopback on an 8-core VM. Steal is a share of the working time.
The simulated audit passed on both commits.

| Commit | Steal | Result |
| --- | --- | --- |
| 220ca5e | 2%, 9% | Passed. |
| 220ca5e | 23% | No violation, but `check` gave exit code 3 for one window at -10.0%. |
| 941ef29 | 5%, 17% | Passed. |
| 941ef29 | 28% | **Failed** `fair_share` in 2 of 9,680 windows, at -11% and -12%. `check` gave exit code 3. |

Both windows were a flow's first second after a move. One flow started at a pacing rate of 5 Mbps on a 100 Mbps link. The other
probably repaid a lead from the moment when its gateway was still empty. Promises 1, 2, 4 and 5 held in every repeat. The worst
resume took 1.87 s, and `sent` in `/metrics`, `status` and nftables equalled the relay's count.

The two new scenarios were also simulated at 30 other seeds each, `counted_fleet` with four 40 ms pauses added. Two of its
seeds missed `fair_share` in one window, by 10.0%.

## The third audit

Two models that wrote none of the audited code reviewed the changes, one up to 3ca35b8 and one up to d7850a1. The second also
ran the scenarios. No check of `scripts/audit` was changed after it failed.

### What is newly promised

The second audit's list still applies.

| Promise | What judges it |
| --- | --- |
| A starting gateway serves once it has the policy table of a peer or the archive. Neither etcd nor the archive is on the failover path. | `restart_outage`: each restarted gateway becomes the only survivor. That it refuses revoked tokens is left to the process tests. |
| An encoder that ignores its target gets 90% of its link, also while the capacity changes. | `capacity_steps` |
| With a state file, an endpoint's counts survive its crash after the loss of its gateway's host. | Not judged here. `endpoint_faults` restarts endpoints, but with no host loss. |
| A stalled stream is dialled again, so TCP's back-off does not hide the end of an outage. | Not judged here: every scenario leaves a healthy gateway. `ResumeTest` simulates it. |

### Results

Each scenario ran once with real processes at d7850a1, on loopback on an 8-core VM, and once simulated.

| Scenario | Simulated | Real |
| --- | --- | --- |
| `restart_outage` (new) | **Failed** `resume_time`, 18 of 50 | **Failed** `resume_time`, 18 of 50. `check` gave exit code 1. |
| `capacity_steps` (new) | **Failed** `fair_share` in 43 windows | **Failed** `fair_share`, 31 of 2,677, and `pacing_rate`, 1 of 9,510. `check` gave exit code 3. |
| `overlapping_faults` | Passed | **Failed** `resume_time`, 4 of 77, `fair_share`, 2 of 5,453, and `flow_burst`, 66 of 323,683. `check` gave exit code 3. |
| The other five | Passed | Passed |

Late resumes also fail `move_has_cause`. Both new scenarios had failed in the same way in one earlier simulation, at ea12bb1.
Promises 1, 2 and 4, `summary.json` and the report had no violation in any run. In the three real runs that read them, `sent`
in `/metrics`, `status` and nftables equalled the relay's count. All 43 mutations were reported.

### Faults found

| Fault | Cause |
| --- | --- |
| No session resumed on a gateway that had restarted while etcd was down. They waited 3.2 s or more, until another gateway started. | Its lease had expired, so the endpoints forgot it, and it could not register again. With etcd up, the simulation passes. |
| A fixed-rate encoder got up to 15% under its share around steps from 10 to 20 and from 20 to 6 Mbps, and 16% just after its start in the real run. | It takes about 300 ms to follow the rise. After the fall, it almost stops for 100 ms and recovers over 300 ms. |
| With two of four gateways cut off and the others overloaded, sessions with 60 ms of one-way delay resumed after 2.05 to 2.19 s. Two other flows were 17 and 21% under their share in one window. | Up to five keyframes in a row, of 36 to 80 KB, expired or arrived late. There is little margin without the rig too: 12 more simulated seeds passed `check`, with worst resumes of 1.72 to 1.99 s. |
| After their last frame, two flows sent bursts of up to 12.9 ms at their highest recorded rate. | Probably probes that raise a rate which no `sends` row records. `check` exempts that period. |

The one `pacing_rate` case, 12.7 Mbps on a 10 Mbps link, is probably the audit's error. A row holds the highest rate until the
frame's last send, which came 49 ms after the link rose to 20 Mbps.

### Repeat after the last fixes

The fault of `restart_outage` is fixed in ca14f58: an endpoint that reaches no gateway also dials former members. One whole
`scripts/audit` of that commit still **fails**, in `capacity_steps` alone: `fair_share` in 43 simulated and 44 real windows,
and `check` gives exit code 1 for both. The other seven scenarios pass in both modes, and all 43 mutations are reported. No
change was aimed at `overlapping_faults`, so its one pass does not show that its margin has grown.

### Verdicts on changed clauses and tests

| Change | Verdict |
| --- | --- |
| `fair_share`: a limiting link's floor counted carried bytes in place of sent ones. | **Weaker; tightened.** It passed 23 failing seeds. Only a pause that promise 2 requires is now exempt. |
| `keyframe_size` exempted links under 4 Mbps. | **Weaker; reverted.** A 15 s freeze gave exit code 0. |
| The audit's `flow_burst` assumed 1.25 × the link after a flow's last frame. | **Weaker; reverted.** |
| The rig gave a state file only to endpoints that it would restart. | **Tightened:** in a real run, the others write the same records to memory. |
| The rig prefaults memory and can deliver whole bursts. | Valid now that `check` reports both. |
| `fair_share`: the ideal server counts resuming flows' traffic, and a long stall is taken out with its own share. | Valid. The second can also fail a window that passed. |
| `true_reason`: a restart explains losses only until the next shown frame; a paused client's round trip is that before its pause. | Valid. The first is stricter once a frame is shown. |
| The link model has one TCP timer per connection. A pause ends with its process. Undelivered tunnelled datagrams are relay drops. | Valid. |
| The test of a wiped gateway's refusals also deletes the archive. | Valid: the archive is a new copy of the table, and has its own test. |
| The test of lost echoes uses seed 2. | Valid: seeds 1 to 6 all pass. |
| A fade test's keyframe moved from 3 to 3.5 s, a tunnel test was replaced, and seed 703619 left the tests. | **Restored.** All three pass. |
| Open seeds must fail in exactly their listed clauses. | Stricter than a skip. A passing test run still includes over 50 seeds that break a promise. |

The second model read the checker's changes and their tests, and did not mutate them.

## The fourth audit

Its auditor, a model, wrote none of the audited code, which is ce1467c and a489dae.

### What is newly promised

| Promise | What judges it |
| --- | --- |
| Resumption tokens continue sessions on a restarted gateway that reaches no policy table. | `isolated_restart`. That it refuses revoked sessions is left to the process tests. |
| Endpoints repeat slow dials, so they resume promptly after an outage of the whole fleet. | `isolated_restart`, for outages of 0.1 and 0.3 s. The wide fault search draws longer ones. |
| Every endpoint has a state file, so its counts survive a crash after the loss of its gateway's host. | `storm_host_loss` kills both ends before they detect the loss. The rig chooses the directory, so the default one is not judged. |
| In an overload, a light flow may send 100 ms of its share at once, and promise 3 still holds. | `storm_host_loss`, with 130 KB frames from all light flows together, also just after a stall. |
| Record format 2 books a gap as `unknown` until it is settled, and format 1 stays readable. | `4 ledger_network_loss` on reordering links. Format 2 had no fixture; the unit test now requires one for each version. |
| A tunnel's bursts stay within 5 ms on the wire. | `3 flow_burst` in `storm_host_loss` and `endpoint_faults` |

### Misses

| Miss | Seen in |
| --- | --- |
| On a host that loses CPU time, flows fall under their share: by 10 to 13% in the printed examples, and by 21% in one. Several follow a fall of the link from 20 to 6 Mbps. In two runs, `check` gave exit code 0, and otherwise 3. | 26 windows in the four failed repeats below |
| On such a host, 22 frames were paced too fast, the first at 1.8 × a steady 20 Mbps link, just after the sessions' first 3 s. | One repeat |
| A frame's `enqueue_ns` was 0.1 or 0.6 ms before its capture. Probably a preempted worker used a time that it had read earlier. | One frame in each of two repeats |
| Within 2 s after both ends of a session restarted, slow start paced 3 to 12 frames at 90 Mbps on a steady 30 Mbps link. `check` exempts those 3 s, and the audit does not. | `storm_host_loss`, in two repeats and in one earlier trial |
| One session resumed 2.04 s after the kill. No gateway ran for the first 0.1 s, so `check` passes it. | `isolated_restart` at seed 101. Both new scenarios were simulated at seeds 101 to 112, and the other 23 runs passed. |
| Twelve of 23,000 new search seeds break promise 3 (docs/simulator.md). None is diagnosed. | Eight of the nine `fair_share` failures have a gateway pause in their scenario. |

No promise limits overhead, but in a simulated `storm_host_loss`, light sessions with 1% loss in bursts of four sent 4.4 Mbps
on the wire to show 1.3 Mbps.

### Results

Each repeat of `scripts/audit` is ten scenarios, simulated and real, with 14 million cases and 44 mutations, on an 8-core VM.
a489dae adds only the two fixes that [fuzzing](audit-robustness.md#fourth-audit) led to. Steal is a share of all CPU time,
of which about 80% was idle.

| Code | Steal, % | Result |
| --- | --- | --- |
| ce1467c | 0.5, 0.4, 0.9 | Passed three times. |
| With both fixes, before they were committed | 3.5 | **Failed** `capacity_steps` (`pacing_rate`, `wire_rate`) and `gateway_faults` (`fair_share`). |
| a489dae | 4.5 | **Failed** `overlapping_faults` (`fair_share`) and `storm_host_loss` (`pacing_rate`, `send_times_ordered`). |
| a489dae | 4.7 | **Failed** `capacity_steps` (`fair_share`, `send_times_ordered`), `isolated_restart` (`fair_share`) and `overlapping_faults` (exit code 3). |
| a489dae | 6.2 | **Failed** `capacity_steps` and `overlapping_faults` (`fair_share`), and `storm_host_loss` (`pacing_rate`, `wire_rate`). |
| a489dae, 32 cores | None | **Failed** `send_times_ordered` alone. |
| With the fix below, 32 cores | Not measured | Passed twice, and **failed** `fair_share` and the exit code once. |

A worker read the clock before its `recv`, so a frame that was captured in between got an `enqueue_ns` before its capture. It now
reads the clock for each record. I found that by reading, and only the audit tests it. The other failures follow the steal time,
but the commits were not alternated. Every simulation passed. No repeat had a violation of promises 1, 4 or 5, a missed deadline, or
a wrong number in `summary.json` or the report. `sent` in `/metrics` and `status` equalled the relay's count in the five
scenarios that read them, and in nftables in four.

### Checks changed after they failed

Another model reviewed and accepted both.

| Check | Error | Replacement |
| --- | --- | --- |
| `3 pacing_rate` | A frame was sent from 8.995 to 9.042 s, and its link rose at 9 s. Its row had 17.1 Mbps, but the wire stayed near 9.7 Mbps until 9.03 s. | Such a row is held to the higher capacity. The new `3 wire_rate` holds every arrival on a steady link to 1.25 × the capacity at that time. |
| `counters kernel` | It counts UDP, and `storm_host_loss` is the first counted scenario with tunnels. It lacked exactly the tunnelled sessions' datagrams, and 31 of 109 bytes from an outbound cut, in which clients try the tunnel. | That scenario compares only `/metrics` and `status`. |
