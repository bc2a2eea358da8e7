# The fleet on many hosts, with validity for each session

[many-machines.md](many-machines.md) has the runs of release 0.1.0, none of which passed at full size.

## A dozen hosts

Question, written before the runs: `one_host_fleet.toml` passes on 32 cores, and `small_fleet.toml` does not fit there. Is
`small_fleet.toml` valid on 13 hosts of 8 cores, where the light sessions' traffic crosses a network, and does every promise
hold three times in a row? How busy are the gateways' hosts, and so how many hosts does the full size need?
