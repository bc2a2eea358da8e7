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
