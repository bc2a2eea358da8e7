# Checking a run that no host can hold

## Problem

A frame leaves about 250 bytes of records. 30,000 sessions for 75 s leave over 30 GB, which is more than a test VM's memory and
four minutes of its network. A run of 20 s had taken 97 s to gather and check.

The same run showed a wrong answer. One late relay thread marked every session of its host, and every session whose gateway was
there, as late. The figures omitted late frames and late time, so the run printed 100% smooth seconds while sessions froze for 13 s.
Now every figure covers all frames, the figures without the late periods follow, and a second with any lateness is left out of
those in place of counting as smooth. A relay's lateness names its thread. The 5% rule of validity is unchanged.

## Options

| Option | Verdict |
| --- | --- |
| Gather on one host, faster | Not built. Its network alone takes minutes. It remains for runs under 600 MB, and for shared links. |
| Each host checks the sessions whose ends it ran | Not built. `fair_share` needs every flow of a gateway, with its captures, outcomes and exemptions, so nearly all rows would travel in both directions. |
| **Each gateway's host checks that gateway and its sessions** | Chosen. A row travels once, or twice for a session that moved. `sends` and `wire` are already there. |

The shard that got most of a session's frames judges it. Any other shard whose gateway carried it loads it too, for `fair_share`
and `resume_time`. Four things need all shards, and each is one merge:

1. A digest of each gateway: exact stalls and hangs, and its traffic, pacing rate and load in steps of 50 ms. Only the evidence
   for a `load` move and the column `evidence` use the steps, so only those can differ from a whole check.
2. The session-seconds of each validity scope. Whether the run is invalid changes what lateness explains.
3. The gaps that rank the sessions in a shortage of slots. Ranking within a shard would have exempted too many.
4. The measurements. Distributions are rounded up to 10 bits of fraction, so a shard sends thousands of values and not millions.

The merge follows from the types: numbers add, times and optionals take the maximum. A new measurement needs no merge code, and
`DividedCheckTest` compares every cell with a whole check. A first version resized lists and then merged into the new elements,
whose default enumerator could outrank the real one. Elements that only one side has are now copied.

Host 0 stores the finished tables and not the measurements, so that no later release must read today's structs.

## Results

All on one machine with other load, with hosts in network namespaces, one run each. None is a measurement of real hosts.

| Run | Records | End of the scenario to the verdict | Of which transfer and check |
| --- | --- | --- | --- |
| `fleet_network_12.toml`: 12 hosts, 2,400 sessions, 8.6 million measured frames | 2.4 GB | 14 s | 8 s |
| 120 hosts, 120 gateways, 600 static sessions | small | 9 s | 4 s |

A shard of `fleet_network.toml` has a quarter more sessions than one of the first row. It must also receive about 400 MB at
1 Gbps, and host 0 reads a ledger twelve times as large. That has not been run.

On 80 simulated seeds, two of them failing, every field of the previous release's `summary.json` was equal.

## Limits

- A link that several sessions or cross traffic share couples the fluid models of different gateways. Such a run is gathered.
- A host that fails during the transfer or the check ends the check. Each host still has its own tables.
- `report` has no plots after a divided check.
