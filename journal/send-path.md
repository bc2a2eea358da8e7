# The sending interface, and the roofline

Would io_uring or zero-copy sends make the gateway cheaper than `sendmmsg`? `experiments/stage_cost.cc` replays 3 s of
`full_gateway.toml`'s frames and cursor updates through one stage. It uses 1,000 keys, plaintext from a cold 200 MB pool,
bursts of up to 4 ms of each link, and six frames per call. The receiver has GRO, and must get every byte.

Cores per 10 wire Gbps. The three runs were concurrent, on an 8-core AMD EPYC VM that other builds shared, at a load
average near 30. Noise only adds, so the lowest is the best estimate.

| Stage | Three runs |
| --- | --- |
| Ingest: epoll, read and decrypt, on 1,000 TCP sockets | 0.67, 0.85, 1.04 |
| Seal only | 0.30, 0.34, 0.49 |
| Seal and `sendmmsg` | 0.68, 0.98, 1.03 |
| Seal and io_uring `SENDMSG`, with a registered socket | 0.71, 0.72, 0.72 |
| Seal and `sendmmsg` with `MSG_ZEROCOPY` | 0.89, 1.35, 1.40 |
| Seal and io_uring `SENDMSG_ZC` | 0.85, 1.05, 1.16 |

Ingest plus sending gives a roofline of **1.35 to 2.1 cores per 10 Gbps** there, against the first estimate of 1.2.
That omits feedback, the ledger and wake-ups, and the ingested bytes are still in the cache.

The gateway keeps `sendmmsg`. It already makes one system call per batch, and io_uring's figures lie within its range.

Zero-copy cost 0.2 to 0.4 core more, but **loopback cannot show its gain**: the kernel copies such pages before it delivers
them locally. The most that a real network card could save is the copy's part of the 0.4 core that the kernel takes.

## On a quiet machine

One run on a 32-core EPYC VM with no steal time, in cores per 10 Gbps: ingest 1.16, seal only 0.57, `sendmmsg` 1.09,
io_uring 1.06, and 1.22 for either zero-copy form. io_uring's 3% is too little to pay for a second send path.

## Ingest over UDP

Reading TCP is the largest item of the gateway's profile, and half of it is acknowledgments. The `udp_ingest` stage reads all sessions
from one socket with GRO, and decrypts each datagram. It acknowledges nothing, so it bounds the gain. Cores, one run each on an 8-core
EPYC VM with AVX-512 and some other load:

| Scenario | TCP ingest | UDP ingest | Seal and `sendmmsg` | The whole gateway, on similar hosts |
| --- | --- | --- | --- | --- |
| `full_gateway.toml`, all 13 Gbps offered | 0.83 | 0.46 | 0.94 | 3.2 to 3.7 |
| `idle.toml` | 0.45 | 0.12 | 0.38 | 1.7 |

So at most 11% and 20% would be gained, for a second reliable transport with its own congestion control. I did not build it. I first
concluded that the idle target of 0.8 core is below the cost of bare reading and sending. On a quiet 32-core VM, though, the same three
stages took 1.02, 0.77 and 0.96 cores for `full_gateway.toml`, and 0.30, 0.11 and 0.28 for `idle.toml`. The gateway takes 2.9 times that roofline when idle.

A loopback MTU of 1,500 makes the kernel acknowledge on arrival and not in `recv`. It gained nothing: 3.98 and 3.87 cores against 3.67 and 3.88.
