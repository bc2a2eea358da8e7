# Results of the bugs that were known in 0.2.0

The faults that the journal, the documents and the tests of commit d3f05dc named were numbered K1 to K72. Other entries cite those
numbers. "No attempt" means that the history since d3f05dc has no change for that fault, and that it was not measured again.
The seeds below were replayed on commit ca1c123. One that passes without a named fix may pass only through changed timing.

## Lost data

| ID | Fault | Result |
| --- | --- | --- |
| K1, K2 | A host that is lost together with both endpoints loses over 100 ms of counts. | [Fixed](bugs/host-lost-with-both-endpoints.md) if another host mirrors it, and otherwise [open](leads-ledger-storage.md#still-open). |
| K3 | A killed client's frame counts lack its last second. | [Partly fixed](bugs/killed-client-lacks-frame-counts.md) |
| K4 | A restart with other addresses misses its state file. | [Fixed](bugs/state-file-missed-after-address-change.md) unless every key changes too |
| K5 | Retention deletes entries from a backward clock step in the first 24 hours. | [Fixed](bugs/clock-step-at-calibration-deletes-archive.md) |
| K6 | An outage of disk and archive loses history's minutes. | [Fixed](bugs/storage-outage-loses-minutes.md) unless the peers' storage fails too |
| K7 | Unacknowledged channel bytes are lost at a close or restart. | [The writer is told](bugs/unacknowledged-bytes-at-close.md). |
| K8 | Release 0.1.0 cannot read later records. | [Open: no encoding serves both releases](leads-ledger-storage.md#still-open). |

## Wrong answers

| ID | Fault | Result |
| --- | --- | --- |
| K9 | False loss reasons | [One cause is fixed](bugs/reordered-repair-hides-overflow.md), and an early `late` is [open](leads-link-rates.md). Seed 417298 passes, and 31000236 fails. |
| K10 | A drain reports `connection_lost`. | [Fixed](bugs/stop-recorded-as-client-disconnect.md) |
| K11 | False `keyframe_too_large` and `no_gateway` | The first is [fixed](bugs/false-keyframe-too-large.md). The second [was not reproduced](leads-endpoints.md). |
| K12, K13 | Drops have no cause, or a wrong one. | [Partly fixed](bugs/drops-without-a-cause.md). K13's excess of `network_loss` on a saturated host was not examined. |
| K14 | Traffic lands in the wrong minute, or a recent range omits it. | [Late corrections and recent ranges are fixed](leads-ledger-queries.md). Clock steps and lost hosts are [open](leads-ledger-storage.md#other-leads). |
| K15 | Link estimates are wrong under jitter and policers. | [Open](open-rate-limits.md) |
| K16 | An office in an MTU black hole halves the uplink's estimate. A gateway with few client networks cannot detect a slow uplink. | Open. [A related cause is fixed](bugs/uplink-estimate-stays-low.md), but seed 2000005105795 still breaks `gateway_rate`. |
| K17 | The published figures are from earlier commits, on quiet hosts. | Partly fixed. The README and the storm, failover and core-limit tables are of [commit 0d276d7](cost-of-correctness-fixes.md). The other figures are older. |
| K18 | The simulator's dips and ingest loss are milder than real ones. | No attempt. docs/access-links.md and docs/lab.md give both differences. |
| K19 | A `sends` row has too high a pacing rate. | [Open](bugs/probe-raises-recorded-pacing-rate.md) |

## Crashes and hangs

| ID | Fault | Result |
| --- | --- | --- |
| K20 | A gateway with 1,000 sessions collapses at 37% steal time, or on two cores. | [Open, with no attempt and no test](open-rate-limits.md) |
| K21 | A truncated state file kills the application. | [Fixed](bugs/state-file-stall-stops-session.md) |
| K22 | A wholly restarted fleet waits for a missing host. | [Open: serving could undo a revocation](leads-policy.md#open). |
| K23 | The benchmark script fails on an infinite quantile. | [Fixed](bugs/benchmark-hides-infinite-quantile.md) |
| K24 | Policy entries never expire in a fleet that restarts often. | [Fixed](bugs/policy-entries-never-expire.md) |
| K25 | A relay did not exit, and two large runs collapsed. | [Not reproduced](leads-lab-and-media.md) |
| K26 | ISA-L's output overlaps its input. | [Fixed](bugs/repair-output-overlaps-input.md) |

## Security

| ID | Fault | Result |
| --- | --- | --- |
| K27 | A UDP flood harms a worker's sessions. | [Fixed](bugs/udp-flood.md) unless it fills the link or the kernel's CPU time |
| K28 | A connection flood evicts handshakes. | [Fixed](bugs/flood-evicts-handshake.md) unless it has the client's address, or 2,048 addresses |
| K29 | A gateway that is cut off admits a revoked token. | [Partly fixed](bugs/isolated-gateway-admits-revoked-token.md), also [behind a firewall that rejects calls](bugs/rejecting-firewall-hides-partition.md). The first seconds and resumption tokens are [open](bugs/cut-off-gateway-serves-revoked-session.md). |
| K30 | An edited archive row or a restored memory snapshot undoes a revocation. | [The first is fixed, and the second is open](leads-policy.md). |
| K31 | A gateway can pose as an end. | [Open](bugs/gateway-poses-as-end.md) |
| K32 | A token's holder can pose as a gateway. A removed key opens rotated keys. | The first is [open](bugs/token-holder-poses-as-gateway.md), and the second is [fixed](bugs/removed-key-opens-rotated-keys.md). |
| K33 | A changed fragment counts as delivered. An endpoint can falsify a record's tail. | [The first is fixed](bugs/changed-fragment-counts-as-delivered.md). The second is open, because a lost host leaves no other copy (`KnownLedgerLossTest.FalseTailFromAnEndpointIsNotBooked`). |
| K34 | A false queue report shortens the neighbors' deadlines. | [Fixed](bugs/false-queue-report.md) between accounts |
| K35 | An `end` misses a `--key-file` token from a fast clock. | [Fixed](bugs/end-misses-renewed-offline-token.md) if a gateway has seen the token, and otherwise [open](leads-policy.md#open) |
| K36 | Identifiers are in cleartext. Audit lines are dropped. | The first is [open](bugs/cleartext-identifiers.md). Lines [wait on disk](bugs/blocked-stderr.md), up to 1 GB. |

## Broken promises

| ID | Fault | Result |
| --- | --- | --- |
| K37 | No real run on several hosts has passed. | Open, no attempt. [fleet-on-many-hosts.md](fleet-on-many-hosts.md) has the last runs. |
| K38 | A full gateway on 2 to 4 cores breaks `fair_share`. | [Open, with no new attempt](open-rate-limits.md) |
| K39 | The soak breaks `fair_share`. | Open, no attempt |
| K40 | 4 of 14 random storms break `fair_share`. | [Open, no attempt](open-rate-limits.md) |
| K41 | 29 of 10,000 and 127 of 20,000 seeds break a promise. | [Partly fixed](rate-fix-seeds.md) |
| K42 | A stall breaks `fair_share` on a small gateway. | Open, no attempt. Seeds 173, 717, 700888, 4020849 and 41013266 fail. |
| K43 | A link-limited flow misses `fair_share`. | Open. Seeds 4019020 and 1004001269 fail, and 87001900 passes. |
| K44 | Bursts exceed 5 ms of link time. | [Partly fixed](bugs/rates-over-the-link.md). Seeds 24 and 253 pass, and 1004000076 and 1020003299 fail. |
| K45 | The full audit fails 3 of 20 scenarios. | Open. No later run of the full form is recorded. |
| K46 | A client behind a standing queue shows late frames. | [Fixed except for its first connection](bugs/standing-queue-shows-late-frames.md) |
| K47 | A download in a deep buffer freezes the picture. | [Open](open-rate-limits.md) |
| K48 | Pictures are over 2 s old on difficult links. | [Partly fixed](bugs/start-behind-download-freezes-picture.md). Seed 2000092001620 passes, and 2000092000138 and 2000092002375 [fail](bugs/messages-fill-slow-link.md). |
| K49 | Ingest loss on every gateway freezes pictures. | [Open](open-rate-limits.md) |
| K50 | Tunnels and static screens miss a gray failure. | Open for [tunnels](bugs/tunnelled-sessions-stay-in-gray-failure.md) and [static screens](bugs/static-screen-leaves-lossy-uplink-late.md) |
| K51 | A distant session without a standby resumes late. | [Open](bugs/distant-session-without-standby-resumes-late.md) |
| K52 | Fixed keyframes of 300 KB, and clips, resume late or never. | [Open](open-rate-limits.md). A recording cannot produce a keyframe on request. |
| K53, K54 | A shared link's rates are unequal. Light flows are delayed after the uplink falls. | [Open](open-rate-limits.md) |
| K55 | Frames lack an outcome after a close, or behind a queue of 12 to 25 s. | The first is fixed for [short](bugs/static-close-lost-in-short-outage.md) and [long](bugs/offline-client-lacks-last-outcomes.md) outages. The second was not examined. |

## Weakened checks

| ID | Fault | Result |
| --- | --- | --- |
| K56 | The deadline leaves out propagation, and `late` may be 125 ms early. | Unchanged. The early `late` is [open](leads-link-rates.md). |
| K57 | `pacing_rate` judges wire bursts, and the share's floor is the lowest rate of 500 ms. | Unchanged |
| K58 | `picture_age` exempts long queues and encoders that ignore targets. | Unchanged. K47 and K52 have expected failures that do not use those exemptions. |
| K59 | `cpu_limited` and five other exemptions are wide. | Unchanged. [check-review.md](check-review.md#accepted) has the reasons. |
| K60 | An inconclusive case leaves exit code 0, and two of its rules have no test. | Unchanged |
| K61 | The audit allows missing frame counts, extra challenges and a divided deviation. | Unchanged. It also [counts the host's stalls as faults](bugs/audit-blames-moves-for-host-stalls.md). |
| K62 | The limit for light flows under bursts of loss rose from 10 to 75 ms. | [The 10 ms are an expected failure](open-rate-limits.md). |
| K63 | Four rate tests were loosened. | [They had been restored](leads-link-rates.md). |
| K64 | Three workloads were eased. | [One is an expected failure, and two have no test](open-rate-limits.md). |

## Skipped and unreliable tests

| ID | Fault | Result |
| --- | --- | --- |
| K65, K68 | Failing seeds were skipped, and a test tolerated `picture_age`. | [Both are expected failures](bugs/known-failures-reported-as-skipped.md). |
| K66 | The short audit breaks `flow_burst` now and then. | [Partly fixed](bugs/small-bucket-raises-peak-rate.md) |
| K67 | Only sanitizer builds test a starved thread, with a low limit. | Unchanged. [starved-threads.md](starved-threads.md#what-failed) has the attempt in a release build. |
| K69 | Some process tests ignore the verdict of `check`, and others fail if the host stalls. | The first is unchanged. [Several of the others](bugs/tests-mistake-host-stalls.md) were fixed. |
| K70 | The Wine proxy test hung once in six runs. | No attempt. [The earlier fix](windows.md) remains unproven. |
| K71 | Tests are skipped without root, namespaces or certain hardware. | Unchanged |
| K72 | Nothing has run on a physical network card, a radio, real Windows or arm64 hardware. | Unchanged. `max_pixels` has no test. A compaction of etcd has `test_watch_continues_without_a_listing_unless_the_history_is_gone`. |
