# The fleet on many hosts, with validity for each session

[many-machines.md](many-machines.md) has the runs of release 0.1.0, none of which passed at full size.

## A dozen hosts

Question, written before the runs: `one_host_fleet.toml` passes on 32 cores, and `small_fleet.toml` does not fit there. Is
`small_fleet.toml` valid on 13 hosts of 8 cores, where the light sessions' traffic crosses a network, and does every promise
hold three times in a row? How busy are the gateways' hosts, and so how many hosts does the full size need?

Three runs of d8897fa on 13 EPYC VMs, the third under a profiler, were all invalid. The survivors' relays were over 20 ms late for
6 to 18% of the time after the kills in the first two. Every session resumed within 1.58 s in those two, but the storm's gateway
sent up to 43% less than its pacing rate for a second, and its shares were 70 to 77% off.

| Cores in use on the storm's host | Before the kills | In the 1.5 s after them |
| --- | --- | --- |
| The gateway's workers | 1.46 | 2.37 |
| Its TLS handshakes | 0 | 0.77 |
| Relay and trunks | 1.45 | 2.13 |
| The storm's desktops and clients | 0.87 | 0.87 |
| The VM's network | 0.38 | 0.57 |

So the host is out of CPU time. The two kills move 40% of this fleet, against 5% of the full one, and every session that loses
its primary or its standby dials a new standby from both ends at once. The relay spends 71% of its time in system calls, and none
of its own functions takes over 4%.

### With the standby dials spread over 3 s

Three runs of each scenario at d94a282, on 13 other VMs. Other changes came with that one, so its own gain is unknown.

| Scenario | Verdict | Late share of the worst scope | Share error | Worst resume | Light p99 on the storm's gateway |
| --- | --- | --- | --- | --- | --- |
| `small_fleet` | Invalid | 20.8% | 80% | 1.42 s | Infinite |
| | **`fair_share` broken** | Under 5% | 27% | 1.36 s | 132 ms |
| | Invalid | 11.1% | 82% | 3.13 s | Infinite |
| `one_host_fleet` | Invalid, no failed case | 13.1% | 1.3% | 1.34 s | 11.2 ms |
| | The same | 8.1% | 1.4% | 1.35 s | 13.2 ms |
| | The same | 11.8% | 1.9% | 1.34 s | 10.2 ms |

In `small_fleet`, the storm's host was at least 16% idle, against 7% before, and still fell behind. Two or more of the sessions' hosts
lost 10 to 20% of their time to other VMs in the last five runs. This step has not passed, so the full size was not run.
