# Comparing with TLS over BBR and with SRT

The first peer figures covered a sender alone. The gateway also receives and decrypts, so each peer became a proxy, under
the same load program as the product. docs/benchmarks.md has the method.

These are single runs with 3 s measured, on an 8-core VM that other builds shared, at a load average of 17 to 40. They
show that the rig works, and rank nothing that is close.

| Storm through `tbf` at 250 Mbps | Light p50 / p99, ms | Share error | Payload, Mbps |
| --- | --- | --- | --- |
| Vuora, two runs | 0.24 / 6.3; 0.59 / 5.5 | 1.9%; 1.8% | 220; 205 |
| TLS over BBR | 11.2 / 19.1 | 23% | 239 |
| TLS, each session capped at 100 / 50 Mbps | 10.5 / 21.6; 11.0 / 21.0 | 23%; 16% | 239; 236 |
| TLS, capped at 22 Mbps | 2.1 / 10.2 | 2.5% | 232 |
| SRT | 54 / over 1% missing | 57% | 200 |
| SRT, capped at 22 Mbps | 35 / over 1% missing | 11% | 239 |

A cap just under the share removes the queue and makes TLS nearly as fair as the product. It needs the number of storming
sessions in advance, and it slows every large frame when there is no storm. The benchmark runs both forms. SRT still filled
the link at 22 Mbps, so the benchmark caps it at 20. With no storm, its light p50 and p99 were 27 and 48 ms.

At 100 designer sessions, the product forwarded 2.4 payload Gbps per core and TLS 2.6, side by side. SRT reached 0.6 and
delivered half of the load. So the product was not twice as cheap as TLS at this size.

## Wrong guesses

- **TLS first looked far worse:** share errors near 100% and missing light frames. We suspected the bottleneck, but five
  bucket sizes from 4 to 250 KB changed nothing. A run capped below the link rate failed too, which put the fault in the
  peer. It skipped the last `SSL_read` when `SSL_has_pending` was false, to save a system call. That does not mean that
  the socket is empty, so edge-triggered streams stalled. It now reads until `EAGAIN`.
- **The clock started before the peers had connected,** which counted slow handshakes as lost frames.
- **The peers' source skipped a frame at the first backpressure.** It now waits up to 250 ms.
- **A small bucket is not neutral.** At 4 KB, `tbf` segments every burst, and the product's payload fell from 205 to
  164 Mbps. The bucket now holds one GSO packet.

## On a quiet machine

docs/benchmarks.md has three alternating runs on a quiet 32-core VM. They confirm the miss on cost: the TLS proxy makes
one read and one write for each frame, with no feedback, checkpoint or ledger, and loopback carries its TCP in 64 KB pieces.
