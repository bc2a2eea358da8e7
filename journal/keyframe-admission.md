# Keyframe admission

## Problem

After a failover, 1,000 encoders need 300 MB of keyframes. Sent side by side, all finish after 270 ms and expire. The
design's model compared 4 grants at a time (17 s), 64 at a time (2.01 s) and pacing by bytes (1.27 s), so the product
paces by bytes. Simulated, `restart.toml` resumes within 1.19 s of the silent kill and 0.64 s of the other.

## What failed

1. **A fixed pace collapses on a slow host.** With real processes, the first `restart.toml` run never recovered: 486 of
   1,000 sessions had a picture at 6 s. Keyframes granted at 4.8 Gbps overloaded the relay and clients, expired, and were
   asked for again. A window on outstanding bytes would not help: it must cover 200 ms at full rate, which is 640 ms at
   1.5 Gbps. The pace now falls while over a quarter of the flows are delayed outside the gateway. The next run passed,
   at 1.14 s, but it also had fixes to the tunnel fallback, the estimator, dialling and the rig, and I did not measure
   this change alone. On 8 cores, shared with the whole rig, that build still collapsed.
2. **Refusing a keyframe on the estimate.** A keyframe that the estimate called too large was refused, so nothing was
   sent and a wrong estimate never rose. In one run, 116 sessions on 100 Mbps links lost keyframes that way. A granted
   keyframe is now always started, and called too large only after three quarters of its time.
3. **Reserving 300 KB for an unknown encoder.** On a 12 Mbps uplink, that delayed the second session's first grant to
   1.1 s, for a keyframe of 21 KB. An unknown size now counts as at most the byte budget.
4. **A late first keyframe.** It was decoded, the deltas after it were shown, and no keyframe ever was (fault search
   seed 497). The client now names no decoded frame until it has shown a keyframe, and the gateway grants another.
5. **Budgets by the sessions that are here.** A spare has few when a failover starts, so it granted 300 KB each: 236 MB on one
   spare, 300 MB on seven. A moved session's budget is now at most 80 KB. With that and a faster ingest, `full_gateway.toml`'s
   sessions resumed on one spare in 1.10 s, against 1.29 s. Over seven spares, three real runs took 1.07, 1.45 and 2.02 s, while
   the rig ran 174, 345 and 476 ms late. The simulator took 0.72 s even with the large budgets.
6. **Grants to a storming encoder.** Its forced keyframes counted as answers, so it did not count as overloaded, and a large one
   delayed the next grant by a second. It now gets no grant until one of its own keyframes is overdue.
7. **Calling our own budget too large.** When a path slowed after the grant, an obedient encoder's keyframe was
   `keyframe_too_large`, although the next one fitted. It is now `shed`, unless a lower budget cannot shrink it much.
