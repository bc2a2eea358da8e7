# The code against its libraries' documentation

The first audit checked these rules from memory. This one looked up the passage for each assumption in Debian 12's
manuals and headers, and then followed docs/operations.md on a real fleet. It did not read the manuals from end to end.

## Sources and results

| Interface, and what was opened | Agrees | Mismatch, now fixed |
|---|---|---|
| Linux: man-pages 6.03 for `sendmmsg`, `recvmmsg`, `send`, `accept`, `udp`, `ip` and `socket`; `udp_send_skb` in the kernel; quinn-rs/quinn pull request 1637 | A partial `sendmmsg` loses its error and takes at most 1,024 messages, and the loop resumes at the first unsent one. An earlier datagram's ICMP error can fail any call. | Segmentation is refused with `EINVAL` as well as `EIO`. Such a socket never sent a burst. An invalid destination also gives `EINVAL`, so GSO stays off only if the same datagrams then pass without it. |
| OpenSSL 3.0: `SSL_get_error`, the PSK and ALPN callbacks, `SSL_export_keying_material`, `EVP_DecodeBlock` | The error queue is cleared before each step. The PSK callback may run twice and passes ownership. `SSL_set_alpn_protos` returns 0 on success. Base64 output includes the padding. | None in the session handshake. |
| cpp-httplib 0.11.4: its header and the strings of its library | | Its URL pattern allows only digits in an IPv6 address, so `[fd00::1]` failed. Its client loads a certificate without the intermediates. |
| intel-ipsec-mb 1.3: the header, and the disassembly of `aes_gcm_enc_128_avx_gen4` | The feature test | The result of initialization was not checked. |
| ISA-L 2.30: `erasure_code.h` | Tables take 32 × k × rows bytes. `gf_invert_matrix` destroys its input, which is a temporary. | None. |
| etcd: the watch and lease comments of `rpc.proto` | Each watch starts from a new listing, never from an old revision. | A response with `compact_revision` ends the watch, whether or not it says `canceled`. |
| libpq and PostgreSQL 15: connection parameters, asynchronous and single-row modes, SSL, the password file, isolation, WAL settings | `PQflush` is interleaved with reads. Rows can precede an error, and a query prints nothing until it has ended. | Of several hosts, a writer took a read-only standby. A server default of `synchronous_commit = off` could lose confirmed batches, and a stricter isolation level would fail concurrent updates. Only the first host's error was shown. |
| SQLite 3.40: locking, the busy handler, `column_blob`, `open`, `synchronous`, limits | `BEGIN IMMEDIATE` avoids the deadlock that skips the busy handler. `EXTRA` syncs the directory. 1,024 parameters are within 32,766. | None. A long query blocks the writer, which repeats its upload from the log. |
| FFmpeg 5.1: `avcodec.h`, `bsf.h` | Packet ownership | `avcodec_receive_frame` can return a decoding error, which was taken for "no picture yet". The bitstream filter was not flushed. The encoder did not state its color matrix. |

The changes for intel-ipsec-mb, etcd, the decoding error and the flush have no test of their own. I know no input that
makes the installed versions take those paths with another result.

Three findings remain:

- intel-ipsec-mb's GCM call stores to one global error variable, so threads share a cache line. On a busy 8-core VM, a
  1,400-byte seal took a mean of 386 ns in four threads and 306 ns in four processes (three alternating runs).
- A frame's last fragment overlaps its predecessor, so ISA-L's output can overlap an input. The bytes written equal those
  already there. The header neither allows nor forbids this; the repair tests cover it on x86-64 and arm64.
- etcd chooses a lease's real duration. One that grants more than the requested 3 s reports a crash that much later.

## Following the operations manual

Three gateways with the manual's addresses ran in one network namespace, without systemd or the packages. PostgreSQL and
three etcd members had TLS from a private authority, and passwords. The configuration, the authority's certificate and
etcd's password were saved with a byte order mark and CRLF. Each command also got mistyped and malformed input.

| Fault, now fixed | Effect |
|---|---|
| Local commands used the admin certificate as their authority | They failed with any certificate that an authority had signed. They now pin it. |
| The static list ended once etcd answered | The first gateway of the documented migration dropped all others after 10 s. |
| `vuora ledger` on one host's SQLite file, or on a database without a ledger | Partial or empty totals, with exit code 0 |
| `archive = "host=db password=..."` in the file | It became the name of an SQLite file. |
| `--validate` read only the key file | It passed a configuration that then failed to start, in the middle of an upgrade. |
| `vuora key generate` rewrote an existing file | It lost its comments, and the group that lets the service read it. |
| `drain_timeout_s` above the unit's `TimeoutStopSec` | systemd would kill the drain. The gateway now asks for the time. |
| A token file with a byte order mark; a Latin-1 account name; a full disk under standard output | Refused; changed silently; exit code 0 |

A wrong guess: the manual's first stream never started, and I suspected the rendezvous between two different seed
gateways. The two programs were from different commits, and it worked once both were rebuilt.
