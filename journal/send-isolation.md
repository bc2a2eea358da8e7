# One path's send fault stays on that path

A worker sends all its sessions' bursts through one UDP socket, in one `sendmmsg`. Three failures of one destination
reached the others.

| Failure | Before | Now |
| --- | --- | --- |
| `EAGAIN`: datagrams that wait for ARP stay charged to the socket for 3 s, up to 212,992 bytes for each neighbor | The rest of the batch was dropped, and so was every later batch | The burst goes through a socket of its destination's own |
| `ENOBUFS`: one interface's queue dropped the burst | The rest of the batch was dropped | Only that burst is refused |
| `EIO`: the route cannot segment, as with IPsec | Segmentation was off for the worker, for good | That burst is sent again unsegmented |

## Reproduction

`test_vanished_on_link_clients_do_not_freeze_a_healthy_one` puts five clients behind veth pairs, removes four of their
addresses and flushes the neighbor entries. `wmem_max` is host-wide, so the test shrinks the gateway's socket to 32,000
bytes instead, in proportion to its 2 Mbps sessions. At 350dc1b the fifth client froze for 1.63 s. Now it loses no frame,
and its longest gap is under the test's limit of 250 ms.

The kernel used had no ESP, AH or IPComp, so no real route gave `EIO`. The unit test injects it into the send call.

## Options for the full buffer

Only the last was built. The others were rejected by reasoning.

- A larger buffer only raises the number of neighbors needed: about 40 at the recommended size, which is one switch.
- A second socket for paths that have stopped answering comes too late. A path's in-flight limit is larger than the
  ARP queue, so the damage is done before the path is known to be silent.
- A socket for every session isolates fully, but costs one system call for each burst where a batch now takes one.
- A socket for each destination, opened only after `EAGAIN` and closed after 5 s without use, costs nothing in the normal
  case. It joins the `SO_REUSEPORT` group after the workers' sockets, where the steering program never selects it. Its
  buffer holds two bursts, which bounds what it can add to the kernel's queue when the device itself is the bottleneck.

For segmentation, a table of routes with an expiry would save one failed call for each burst. Keeping no state is simpler,
and the failed call is one message beside up to 64 unsegmented ones. That cost was not measured.
