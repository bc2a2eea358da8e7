# Journal

Each file records one decision or investigation: the problem, the options with their numbers, and the wrong guesses. A file describes the commit at which
it was written, so its names and figures may be old; the [manual](../README.md#documentation) states the present. *Replaced* marks a design that no longer exists.
[`bugs/`](bugs) has one file for each bug, with its cause and test. An independent test or review is that of a model that had not written the code.

## Scheduler

- [scheduler](scheduler.md): the first order of service, by virtual time. *Replaced* by the next.
- [simpler-scheduler](simpler-scheduler.md): one tag and one bucket for each flow.
- [accounts](accounts.md): accounts are a second level of the same ranking.
- [light-flows](light-flows.md): light flows' delay beyond the example storm.
- [whole-frames](whole-frames.md): keyframes borrow service, within the one-second share.
- [overloaded-flows](overloaded-flows.md): a flow that is being shed still gets its share.
- [debt](debt.md): link time that a stall misses is repaid from the headroom.
- [frame-credit](frame-credit.md): desktops hold the frames that a storm would supersede.
- [keyframe-admission](keyframe-admission.md): grants stagger the keyframes after a failover.
- [share-errors](share-errors.md): the remaining errors of the one-second share.
- [storm-start](storm-start.md): shares at the start of a storm.
- [real-uplink](real-uplink.md): pacing to an uplink that carries less than is configured.
- [uplink-first-estimate](uplink-first-estimate.md): the first estimate of a slow uplink.

## Access links

- [capacity-estimator](capacity-estimator.md): dispersion with delay control. *Replaced* by the next.
- [rate-controller](rate-controller.md): one controller with a peak rate and a share limit.
- [share-limiter](share-limiter.md): the flows of a shared link converge.
- [pacing-limit](pacing-limit.md): a pacing limit from proven rates.
- [burst-bound](burst-bound.md): the peak rate needs evidence to rise.
- [capacity-steps](capacity-steps.md): following a step of the capacity within a second.
- [unresponsive-flows](unresponsive-flows.md): a feedback loop for encoders that ignore their target.
- [backlog-regulator](backlog-regulator.md): such a flow follows its arrival rate.
- [hard-links](hard-links.md): six kinds of link on which users got too little.
- [failing-seed-causes](failing-seed-causes.md): why seeds fail, logins behind a full queue, and the targets of storms and hard links.
- [frame-size-limit](frame-size-limit.md): a limit for each frame's size shortens the delay on slow links.
- [padding-and-frames](padding-and-frames.md): padding must not delay frames.
- [open-rate-limits](open-rate-limits.md): the limits of rates and freezes that stay open.

## Repair and frame outcomes

- [repair](repair.md): retransmission against parity.
- [parity-by-cost](parity-by-cost.md): parity goes to the frames where it gains the most.
- [repeated-recovery](repeated-recovery.md): a frozen picture gets ever smaller recovery frames.
- [frozen-pictures](frozen-pictures.md): the freezes that the widest fault search found.
- [voice-repair](voice-repair.md): audio is repeated within 40 ms.
- [frame-outcomes](frame-outcomes.md): who decides that a frame is lost or late.
- [frame-age-at-distance](frame-age-at-distance.md): propagation delay does not count toward the deadline.
- [hidden-queues](hidden-queues.md): queues that the client's clock could not see.
- [frame-age-estimator](frame-age-estimator.md): one estimator for a frame's age.

## Failover and the fleet

- [failover-detection](failover-detection.md): a gateway has failed if it is silent while another echoes.
- [distance-and-heartbeats](distance-and-heartbeats.md): timeouts count from when an echo was due.
- [gray-failures](gray-failures.md): a gateway pools its sessions' evidence, and reports itself as degraded.
- [sequential-loss-tests](sequential-loss-tests.md): clients compare two gateways' loss with a sequential test.
- [slow-hosts](slow-hosts.md): short holds count as a gray failure, and queues that look like distance.
- [rerouting](rerouting.md): an epoch that keeps the decoder's references.
- [scattered-failover](scattered-failover.md): a kill in a storm, with seven survivors.
- [fleet-dialling](fleet-dialling.md): a dial budget keeps a fleet from overloading itself.
- [fleet-overload](fleet-overload.md): an endpoint that sees an overload does less.
- [fleet-cost](fleet-cost.md): what logins, rest and faults cost.
- [handshake-admission](handshake-admission.md): a gateway refuses a dial before it spends a key exchange.
- [load-gossip](load-gossip.md): gateways gossip changes of their loads.
- [directory](directory.md): the fleet's list is a watch on etcd.

## CPU time

- [threading-designs](threading-designs.md): shards that share virtual time, and no central scheduler.
- [send-path](send-path.md): `sendmmsg` against io_uring and zero-copy sends, and the roofline.
- [wake-ups](wake-ups.md): threads coalesce their wake-ups.
- [gateway-cpu](gateway-cpu.md): the first profile of a full gateway.
- [per-message-cost](per-message-cost.md): the attempt at twice the traffic on each core.
- [frame-cost](frame-cost.md): the cost of a light frame.
- [datagram-ingest](datagram-ingest.md): small messages reach the gateway in datagrams.
- [link-time-optimization](link-time-optimization.md): only the shipped programs are linked with it.
- [cpu-overload](cpu-overload.md): long send slices for a worker that lacks CPU time. *Replaced*.
- [cpu-limit](cpu-limit.md): a pacing limit for a CPU shortage. *Replaced*.
- [cpu-batching](cpu-batching.md): batching at the desktops. Its controller is *replaced* by the next.
- [cpu-shortage](cpu-shortage.md): a gateway slows down in proportion.
- [starved-threads](starved-threads.md): a preempted thread gives up its workers.
- [segmented-sends](segmented-sends.md): a path that loses segmented sends gets single datagrams.
- [send-isolation](send-isolation.md): one path's send fault stays on that path.

## Ledger

- [ledger-storage](ledger-storage.md): shared memory, a log and an archive.
- [ledger-history](ledger-history.md): entries are cumulative, and differences are taken on read.
- [ledger-blocks](ledger-blocks.md): minutes are stored in blocks.
- [ledger-queries](ledger-queries.md): queries read the archive alone.
- [ledger-uploads](ledger-uploads.md): one connection for a gateway's uploads.
- [ledger-tails](ledger-tails.md): three mismatches between the ledger and the wire.
- [damaged-logs](damaged-logs.md): damage before an upload fails queries.
- [archive-copy](archive-copy.md): a command copies an archive.
- [session-events](session-events.md): events come from the ledger, in one order.
- [stored-formats](stored-formats.md): stored formats across an upgrade.

## Policy and security

- [session-control](session-control.md): a policy table without a leader. *Replaced* by the next.
- [policy-log](policy-log.md): one ordered policy log.
- [restored-archives](restored-archives.md): restores and empty disks under the table. *Replaced* with it.
- [clock-steps](clock-steps.md): a clock step must not restore access or delete data.
- [encryption](encryption.md): the handshake and the cipher.
- [end-to-end-sealing](end-to-end-sealing.md): gateways cannot read content.
- [tls-records](tls-records.md): stream records travel inside TLS records, for firewalls.

## Endpoints, browsers and media

- [endpoint-loop](endpoint-loop.md): one event loop for one session or hundreds.
- [dialling](dialling.md): DNS, address races and proxies.
- [windows](windows.md): the Windows port.
- [reliable-channels](reliable-channels.md): byte streams that the endpoints repair themselves.
- [channels-beside-video](channels-beside-video.md): what a transfer costs video.
- [channel-starvation](channel-starvation.md): a reserve for channels.
- [webcam](webcam.md): the camera and cursor shapes use the channels' transport.
- [monitors](monitors.md): monitors are streams of one flow.
- [observers](observers.md): an observer is a session of its own.
- [browser-client](browser-client.md): the client's core runs as WebAssembly.
- [browser-websocket](browser-websocket.md): WebSocket in the gateway, and no bridge.
- [webtransport](webtransport.md): WebTransport in the gateway's workers.
- [real-video](real-video.md): recorded clips on the C API.
- [live-desktop](live-desktop.md): the reference desktop's delay, monitors and recording.

## Lab and checker

- [simulator](simulator.md): the product's core on a virtual clock.
- [parallel-simulator](parallel-simulator.md): the same results on many threads.
- [fault-search](fault-search.md): many small seeded scenarios.
- [test-rig](test-rig.md): the relay and the runner.
- [direct-rig](direct-rig.md): a rig without a relay.
- [rig-cost](rig-cost.md): the rig's CPU time.
- [cold-memory](cold-memory.md): the rig prefaults memory that the hypervisor took back.
- [ingest-loss-model](ingest-loss-model.md): a model of TCP's loss between desktops and gateways.
- [run-records](run-records.md): how a run's rows reach the disk.
- [recorded-pacing-rate](recorded-pacing-rate.md): the pacing rate in the `sends` table.
- [checker](checker.md): what `vuora check` takes the promises to mean.
- [checker-sees-pictures](checker-sees-pictures.md): the checker judges what users see.
- [divided-check](divided-check.md): each host checks its part of a large run.
- [seed-sensitive-tests](seed-sensitive-tests.md): tests that passed by the luck of their seed.
- [known-failure-seeds](known-failure-seeds.md): the causes of the seeds that fail.
- [rate-fix-seeds](rate-fix-seeds.md): the seeds that the fixes of rates changed.

## Build and packages

- [build-time](build-time.md): unity builds and sharded tests.
- [concurrent-ci](concurrent-ci.md): CI's stages run at once.
- [packaging](packaging.md): installing a package never restarts the service.

## Measurements

- [baseline](baseline.md): the first commit that passed with real processes.
- [release-measurements](release-measurements.md): every run behind the published benchmarks, and the obstacle of each miss.
- [cost-of-correctness-fixes](cost-of-correctness-fixes.md): what the fixes after 0.2.0 cost.
- [command-times](command-times.md): the time that commands take.
- [peers](peers.md): the comparison with TLS over BBR and with SRT.
- [webrtc-comparison](webrtc-comparison.md): the comparison with Chromium's WebRTC.
- [fleet-faults](fleet-faults.md): faults of a whole fleet, with real processes.
- [host-network](host-network.md): what the test VMs' network carries.
- Runs on many hosts, oldest first: [many-machines](many-machines.md), [fleet-on-many-hosts](fleet-on-many-hosts.md), [twelve-hosts](twelve-hosts.md), [full-size-runs](full-size-runs.md).

## Audits and reviews

- [audit-promises](audit-promises.md): the first independent audit of the promises.
- [audit-on-a-kernel-network](audit-on-a-kernel-network.md): an audit that shares no code with the lab.
- [independent-check](independent-check.md): an audit of the fleet, its API and browsers under zone and database faults.
- [audit-robustness](audit-robustness.md): bad input, limits and defaults.
- [outside-assumptions](outside-assumptions.md): the code against its libraries' documentation.
- [check-review](check-review.md): a review of changed checks.
- [document-review](document-review.md): contradictions in the documents of 0.2.0.
- [final-audit](final-audit.md): the last audit of 0.2.0.
- [results-of-known-bugs](results-of-known-bugs.md): what became of its known bugs.
- [final-record-check](final-record-check.md): the last check of clients' records for 0.3.0, with its reports on [channel bytes](lead-channel-bytes-at-close.md), [`fleet_full`](lead-fleet-full-after-kill.md),
  [a frame record](lead-incomplete-frame-record.md), [old input](lead-input-older-than-timeout.md) and [the round trip](round-trip-behind-shared-queue.md).
- Suspected faults and their results: [balancing](leads-balancing.md), [control plane](leads-control-plane.md), [endpoints](leads-endpoints.md), [last tests](leads-final-tests.md), [lab and media](leads-lab-and-media.md),
  [ledger queries](leads-ledger-queries.md), [ledger storage](leads-ledger-storage.md), [link rates](leads-link-rates.md), [paths](leads-paths.md), [policy](leads-policy.md).
