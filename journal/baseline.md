# The baseline commit

The tag `baseline` is commit `ed7f1a0`: the first on which `restart.toml` passed with real processes. `storm.toml`,
`weighted.toml` and the simulated `stall.toml` had passed on the commits just before it.

An earlier commit, `d0af59c`, ran the whole spine, but collapsed at 1,000 sessions: `full_gateway.toml` reached 1.7 Gbps
and `restart.toml` never resumed. Measuring against it would have flattered every later change. The price is that the
baseline already holds the first tuning (journal/gateway-cpu.md) and some fleet features that were built beside it.

Alternating runs on 8 cores, a few commits before the final one: `storm.toml` had a light p99 of 2.65, 2.13 and 2.01 ms on
the baseline, and 2.37, 1.91 and 1.73 ms after it, for 16% less Gbps per core. On a host with 12 to 18% steal time,
`weighted.toml` broke `fair_share` in two of three baseline runs and one of three later ones, and its wire rate fell to
93.8% and 94.8%.
