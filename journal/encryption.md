# Handshake and bulk encryption

## Problem

The gateway decrypts and encrypts every byte once, so AES-GCM is its largest cost in user space. It must also admit
1,000 sessions in 2 s, and stalled handshakes must not prevent that.

## Bulk cipher

`benchmarks/security_cost`, three runs, one key and buffers in cache:

| Implementation | 64 bytes | 1,400 bytes |
| --- | --- | --- |
| OpenSSL 3.0 EVP, with a reused context | 571, 610, 606 ns | 1,302, 1,633, 1,654 ns |
| intel-ipsec-mb 1.3, direct API | 73, 98, 99 ns | 244, 377, 381 ns |

At 830,000 datagrams a second, one pass is 0.2 to 0.3 cores against 1.1 to 1.4. Both are slower than the initial design's
estimates of 0.11 to 0.18 and 0.67 to 1.04. This is why TLS only authenticates and exports secrets, and our own records
follow it. The incremental GCM calls also let a record be decrypted from the read buffer straight into the frame's
buffer when it spans reads, so decryption is the only copy.

intel-ipsec-mb's header aligns `gcm_key_data` only if the macro `LINUX` is defined, which no compiler defines.

## Handshakes

| Case | 1,000 handshakes on one thread |
| --- | --- |
| No other connection | 543, 535, 598 ms |
| After 5,000 connections that send nothing | 573, 597, 588 ms |

- Refusing new connections at the limit would let 2,048 stalled ones block everyone for the 5 s timeout, so the oldest
  is closed instead. A flood that opens 2,048 connections within one client's round trip still evicts that client.
  Per-source limits were not built: an office shares one address.
- TLS state is created on a connection's first byte, so a silent one costs a descriptor and a timer.
- OpenSSL's socket output uses `write`, which raises SIGPIPE in the integrator's process. The handshake writes to memory
  and we send with `MSG_NOSIGNAL`.
- The message codec limits times to 2^61 ns, which as a calendar time is the year 2043. Claims carry plain integers.

## Cost in release 0.3.0

These are the worst of three runs of `scripts/benchmark security_cost`, on an 8-core EPYC VM with VAES.

| Operation | Time |
| --- | --- |
| Seal 1,400 bytes with intel-ipsec-mb, which x86-64 uses | 162 ns |
| The same with OpenSSL 3.0, which other processors use | 1,049 ns |
| 1,000 handshakes on one listener, over loopback | 365 ms |
| The same after 5,000 connections that send nothing | 446 ms |
