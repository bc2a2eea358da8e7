# Twelve hosts, before the full-size run

## Question

One machine cannot show whether the rig works across a real network with separate clocks, what a session costs a gateway whose
datagrams leave the host, or whether bounded dialling holds on hosts that lose time to their hypervisor. Twelve hosts of 8 cores
are the fewest that give each of four gateways and its sessions the full-size run's load for each host.

## Results

The scenarios have since been resized; see [the full-size runs](full-size-runs.md).

One run each, on virtual machines whose network is a tunnel in user space, with an MTU of 1,500. The build had the first form of
the dial budget, before its limits on sustained dials and repeated moves. **Every run broke promises.**

| Run | Light p50; p99 | Smooth seconds | Dials for each session | Moves | Datagrams that the hosts' network lost |
| --- | --- | --- | --- | --- | --- |
| `fleet_network_12.toml`: 2,400 sessions on 4 gateways | infinite | 11% | 186 | 9,464 | 1,440,000 of 15,100,000 |
| The same with half of the light sessions | 5.2 ms; infinite | 82% | 28 | 1,695 | 314,000 |

The half load with the previous dialling also froze pictures after the drain, with 1,626 moves. `fleet_bytes_12.toml`, with 3,000 sessions on 36
gateways, made 3,783 moves, lost about 650,000 frames, and broke `picture_age` 128 times. Only the verdicts of those two runs were kept.

## Where the time goes, at half load

| Phase, ms | Half | 90% | 99% | Last | Limit at half |
| --- | --- | --- | --- | --- | --- |
| Login to first frame | 495 | 690 | 1,240 | 2,080 | 60: a round trip and a keyframe |
| Light frame: capture to the gateway's queue | 2.3 | 6.1 | 26 | 263 | |
| In the queue | 0.01 | 0.06 | 24 | 204 | |
| Last datagram to shown | 2.6 | 24 | 131 | 361 | |
| Whole light frame | 5.3 | 134 | infinite | infinite | 0.13, and 2 for crossing the hosts' network twice |

The hosts' cores computed for 7% of the time, were in the kernel for 17%, were stolen for 10% (32% on the worst), and waited for 67%. A
session cost its gateway 3.1 ms of CPU time a second, and the rig 5.4. The verdict came about 17 s after the end, and 42 s after it at full load.

## Why the last were last

- **Packets, not CPU time or bytes.** A gateway's host sent about 100,000 packets a second at 550 Mbps, and its device dropped none while the fleet was calm.
  In the full run that device dropped 534,000. The count includes the TCP acknowledgments and checkpoints for the desktops, so the
  estimate of one packet for each frame was wrong. These hosts cannot carry 600 such sessions until ingest uses datagrams.
- **Sessions left one gateway during the logins, and did not return.** It had 2 sessions at its kill, and the three others had all.
  From 15 s to 40 s the fleet was calm, with 16 dials. The drain at 62 s then left too little capacity, and it did not recover.
- **The dial budget was no bound under loss.** At full load, 307,000 of 446,000 dials were resumes that were abandoned before
  their handshake, at a steady 2.5 dials a second for each session. Sessions also kept moving between four equally bad gateways.
- `ledger_sent` differed from the count on the wire for 1,354, 40 and 3 connections. Whether the count or the ledger was wrong was
  not traced in these runs.
