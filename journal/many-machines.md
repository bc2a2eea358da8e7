# Questions that need separate machines

One 32-core machine carries one full gateway with its test rig, and no more: `full_gateway.toml` keeps about 19 of its
cores busy. Three questions remain.

1. **The fleet.** Do the five promises hold for 30,000 sessions on 40 gateways, with a storm and two kills, and is the
   cost per session that of one gateway? An 8-core host collapses under 1,000 light sessions with their gateway and rig,
   so the smallest cluster with slack is 120 such hosts: 250 sessions on each.
2. **A real power loss.** SIGKILL leaves the page cache and the shared memory intact, so no test on one machine shows
   that the ledger's log is synced. Does it open, and how much does it lack?
3. **A real partition.** The relay's partitions keep the kernel's TCP connections healthy. Does failover take the same
   time when the kernel's own packets vanish?

## Partition and power loss

Two gateways on their own machines, and 20 sessions on libvuora on a third, at 30 fps. All traffic crossed the network.
One run. Gaps are between shown frames, on the clients' clock.

| Fault | Sessions | Gap, ms |
| --- | --- | --- |
| One gateway cut off from all machines | 10 | 543 to 645 |
| Power loss of the other (its kernel came back at once and sent resets) | 20 | 307 to 376 |

The emulated power loss dropped unsynced writes but spared the shared memory, which gave the true count.

| Copy of the dead gateway's ledger | Sent datagrams | Marked |
| --- | --- | --- |
| Its shared memory | 82,877 | complete |
| Its disk alone, also after a restart | 80,958 | may lack its tail |
| The other gateway's, from the endpoints' handover | 82,877 | may lack its tail |

The disk alone lacked about 0.5 s, so the 100 ms bound rests on the handover, which here lacked nothing.
