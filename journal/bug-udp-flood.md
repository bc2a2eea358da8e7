# A UDP flood affects all sessions of a worker

- **Found by** the review of robustness.
- **Symptom:** an authenticated client's flood was processed in full and counted as load. Any flood that saturates a worker
  overflows the receive buffer that its sessions share.
- **Fix, for the first:** a session accepts 20,000 authentic datagrams a second, with a burst of as many. The rest are
  rejected before decryption, so they do not count as load. Forged datagrams do not use up the limit.
- **Cost:** one token bucket update for each datagram; not measured.
- **Tests:** `BadPeerTest.RejectsValidDatagramsBeyondTheRateLimit` and `ForgedDatagramsDoNotUseUpTheRateLimit`.

## Open

The kernel drops datagrams at a full buffer before the worker sees their source, so no limit in the worker can help.
A socket for each validated client address, or an eBPF steering program with a map of them, could. Neither was tried, and
neither helps once the flood fills the link. `UdpFloodTest.OneSourceCannotFillTheReceiveBuffer` is expected to fail.
