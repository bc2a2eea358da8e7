# A UDP flood affects all sessions of a worker

- **Found by** the review of robustness.
- **Symptom:** an authenticated client's flood was processed in full and counted as load. Any flood that saturates a worker
  overflows the receive buffer that its sessions share.
- **Fix, for the first:** a session accepts 20,000 authentic datagrams a second, with a burst of as many. The rest are
  rejected before decryption, so they do not count as load. Forged datagrams do not use up the limit.
- **Fix, for the second:** once rejected datagrams overflow the buffer, `FloodFilter` attaches a classic BPF filter, which needs no
  privilege. It passes the known pairs of address and session id, and 1 in 64 other datagrams. In one run each with about 700,000
  forged datagrams a second on loopback, the worker read 2% of them instead of 37%, and its buffer held at most 15 KB instead of 14 MB.
- **Cost:** one token bucket update for each datagram, and ten system calls a second for each busy worker; not measured. In a flood, a
  client whose address changes is heard again after about 64 datagrams.
- **Remains:** no gateway can help once a flood fills the link or the kernel's CPU time. Those datagrams are lost before any code of the
  gateway runs, so a test of it could never pass, and there is none.
- **Tests:** `BadPeerTest.RejectsValidDatagramsBeyondTheRateLimit`, `ForgedDatagramsDoNotUseUpTheRateLimit` and `UdpFloodTest`.
