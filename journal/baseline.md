# The baseline commit

The tag `baseline` is commit `ed7f1a0`: the first on which `restart.toml` passed with real processes. `storm.toml`,
`weighted.toml` and the simulated `stall.toml` had passed on the commits just before it.

An earlier commit, `d0af59c`, ran the whole spine, but collapsed at 1,000 sessions: `full_gateway.toml` reached 1.7 Gbps
and `restart.toml` never resumed. Measuring against it would have flattered every later change. The price is that the
baseline already holds the first tuning (journal/gateway-cpu.md) and some fleet features that were built beside it.
