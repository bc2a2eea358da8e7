# Loss between desktops and gateways

`set_ingest` needs loss on TCP streams, in the simulator and in a relay that has no privileges and so cannot drop a kernel's
segments. Both therefore turn loss into delay. The question was how much.

The model that client streams use repairs each loss after three one-way delays and has no congestion window. Inside a data
center that makes 10% loss nearly free, which is wrong: the cost of loss there is the 200 ms minimum timeout, and timeouts
become common once the window is too small for later segments to reveal a loss. `IngestSender` therefore follows the window
one round trip at a time. It must name a write's arrival time when the write is made, so it predicts the next writes, which
would reveal a tail loss, from their mean interval.

For comparison, Linux's CUBIC sent 60 frames a second for 10 s through a TUN device in a network namespace that dropped packets
in both directions, on six connections for each row. The device added 2 to 4 ms. Frame delay in ms:

| Loss | Segments a frame | Linux p50 | Model p50 | Linux p99 | Model p99 |
| --- | --- | --- | --- | --- | --- |
| 1% | 1 | 3 | 0 | 21 | 17 |
| 1% | 30 | 10 | 1 | 206 | 18 |
| 5% | 1 | 2 | 0 | 482 | 284 |
| 5% | 6 | 7 | 1 | 612 | 154 |
| 5% | 30 | 1,536 | 3 | over 3,000 | 362 |
| 10% | 1 | 22 | 0 | 6,714 | 986 |
| 10% | 6 | 3,926 | 20 | over 3,000 | 2,088 |
| 10% | 30 | over 3,000 | 4,559 | over 3,000 | 16,874 |

The model has the right shape and is milder: its 10% resembles the kernel's 5 to 7%. Its figures above are from before delayed
acknowledgments were added, which moves them towards the kernel's. A milder fault is harder to detect, so failover that
passes with the model should not miss the real fault.
