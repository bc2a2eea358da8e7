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
