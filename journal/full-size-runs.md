# 30,000 sessions on many hosts

## Questions

1. A tenth of the fleet, on 24 VMs: how many light sessions can one VM's gateway carry, given [its packet rate](host-network.md)?
   What starts the first move without a fault, in either layout?
2. The full size: does anything grow with the number of gateways or hosts, and do the targets hold beside the slowest of 240 VMs?
3. The full size again, with 6 cores for each VM, 22 peers for each host and a host for the services: how much of the first runs' failure was the rig's?

The VMs are shared AMD EPYC machines with an MTU of 60,000. Every figure is one run. **No run of a fleet passed.**

## A tenth of the size

Network layout: 3,000 sessions on 12 gateways, with a storm, one silent kill and a drain. Rows with one letter shared a cluster.

| Cluster, cores | Product | Stolen, % | Light p99, ms | Smooth, % | Dials for each session | Moves | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a, 4 | 413a192c, TCP ingest | 4 | 40 | 99.7 | 5.6 | 571, one false | Valid; `true_reason` 39, `fair_share` 358 |
| a, 4 | The same on 8 gateways | 7 | infinite | | 90 | 11,113 | Collapse |
| b, 4 | 413a192c | 9 | 153 | 97.8 | 10.2 | 688 | Valid; six clauses |
| c, 4 | With datagram ingest | 17 | infinite | 76.6 | 19 | 2,211 | Invalid |
| c, 4 | The same with `noqueue` | 17 | infinite | 79.4 | 24 | 2,578 | Invalid |
| c, 4 | The same on 8 gateways | 18 | infinite | 23.8 | 93 | 15,817 | Collapse |
| d, 4 and 8 | 6df5f05b | 21 | infinite | 68.8 | 40 | 4,862 | Invalid |
| e, 4 | With the ends' back-off | 16 | infinite | 90.4 | 9.7 | 1,633 | Invalid |
| e, 4 | The same with TCP ingest | 14 | infinite | 93.8 | 11.0 | 2,184 | Valid; seven clauses |
| f, 6 | With a bound on moves from a gateway that answers | 19 | infinite | 85.2 | 14 | 1,451 | Invalid |

The Bytes layout had 88% smooth seconds in cluster b and 64% in d, both invalid. The stolen time differs more between clusters than
the builds do, so only rows of one cluster, or with like stolen time, compare.

**The hosts alone can fail a run.** In cluster f, eight lone gateways ran side by side, each with 250 such sessions on two other VMs and no
fault. Four passed, with a p99 of 12, 18, 20 and 62 ms. In the other four, one of the three hosts lost 21 to 48% of its time. A lone gateway cost 2.3 to 3.0 ms of CPU
time for each session-second, with a median of 2.5.

### What starts the first move

Whole gateways were left as `gateway_degraded`, from the second second on. **Wrong guess:** that the stall threshold for the desktops' streams
mistook delay for loss. In all but one of 16 such events the gateway's host had lost 40 to 64% of its time in the seconds around it, while the gateway's
longest gap was mostly 20 to 80 ms. By promise 5 that is a gray failure, and the product was right. `check` saw only stalls of over 20 ms, and
blamed it. It now counts a host's stolen time, and lists such moves as `stolen_time`.

Such moves still do harm here. The sessions do not return, the other gateways fill up to their 334 slots, and in the Bytes layout all of
the moved traffic begins to cross the network.

### Tried without a gain

| Change | Result |
| --- | --- |
| The rig wakes every 3 ms in place of 1 ms, on every other host of cluster e | The same CPU time: 51% against 49% busy. Dropped. |
| 8 cores in place of 4, on half of cluster d | A host of the ends survived 34% stolen time and collapsed at 46%. With 4 cores, one suffered at 18% and collapsed at 40%. |
