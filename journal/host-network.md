# What the test VMs' network carries

## Question

The runs on [twelve hosts](twelve-hosts.md) were limited by packets, not by bits, so the full-size scenarios must be sized by a measured
packet rate. At which rate does a VM begin to lose or delay datagrams? Does that depend on their size, on UDP segmentation, on the VM's
cores, on the network's MTU or on the number of peers?

## Packet rate

The network is a tunnel in user space with one forwarding thread and a device queue of 2,000 packets. One VM sent UDP to three peers,
which echoed it, for 3 s at each rate. Each cell is the loss and the round trip's p99, in one run.

| Datagrams a second, each way | MTU 1,500, 8 cores | 4 cores | MTU 60,000, 8 cores | 4 cores |
| --- | --- | --- | --- | --- |
| 50,000 of 200 bytes | 0, 3 ms | 0, 26 ms | 0, 10 ms | 0, 23 ms |
| 100,000 | 0, 5 ms | 0, 10 ms | 0, 10 ms | 0, 22 ms |
| 150,000 | 2%, 66 ms | 5%, 51 ms | 0, 7 ms | 1%, 48 ms |
| 200,000 | 13%, 39 ms | 22%, 60 ms | 5%, 27 ms | 2%, 39 ms |
| 100,000 of 1,200 bytes | 0, 8 ms | 0.5%, 74 ms | 0, 14 ms | 0, 6 ms |
| 150,000 | 10%, 67 ms | 4%, 57 ms | 0, 14 ms | 3%, 83 ms |
| 150,000, sent 16 at a time | 14%, 36 ms | 5%, 58 ms | 0.1%, 49 ms | 2%, 86 ms |
| TCP to three peers, Gbps | 2.3 | 2.7 | 4.3 | 4.2 |

The limit is about 100,000 packets a second at an MTU of 1,500 and 150,000 at 60,000, whatever their size or the cores. The probe and the
tunnel then take two cores. **The runs use 60,000.** The product's datagrams stay within 1,500 bytes, but a frame on TCP is then one
packet, as with a network card's offloads. That is the rig's gain.

## Peers

One VM of 8 cores sent 600 bytes at random to VMs of one core. It lost 16 to 31% of its time meanwhile.

| Peers | Round trip p50 at 20,000; 40,000; 70,000 a second, ms | Packets a second below the tunnel, at 40,000 |
| --- | --- | --- |
| 12 | 4.8; 7.5; 9.0 | 12,000 |
| 30 | 5.1; 13.7; 26 | 16,000 |
| 100 | 8.6; 25; 328 | 20,000 |

The tunnel batches for each peer, and sends at most about 20,000 batches a second. So the rig keeps a host's peers few. It first gave each
gateway's sessions 12 hosts. In the [first full-size run](full-size-runs.md) the standbys were still everywhere, and a fifth of the
sessions soon moved to them. Now the primary chooses 12 hosts and the standby one of those, which leaves a host 22 peers.
Fewer would make one slow host look like a gray failure of the gateway, whose monitor tolerates stalls on an eighth of its streams.

## Sizing

| Light sessions for each gateway | Its host's packets a second, sent; received | Result on 24 VMs of 4 cores |
| --- | --- | --- |
| 250, with TCP ingest | 43,000; 21,000 | No drop |
| 250, with datagram ingest | 37,000; 25,000 | No drop on a host with its CPU time |
| 375, with either | 77,000 sent as the logins end | The devices drop, and the fleet collapses: two runs of two |
| 750, as with 40 gateways | 110,000 to 130,000 sent, by proportion, before a storm | Not run |

So `fleet_network.toml` has 120 gateways of 500 Mbps. An uplink of 400 Mbps was tried first. The probe trains of 25 logins a second then
filled it, and left 4.5 Mbps for each session. `fleet_bytes.toml` has 62 sessions on each gateway, whose 475 Mbps are 50,000
packets a second when they cross the network after a kill.

## The queue discipline

`flow_burst` and `gateway_burst` failed on hosts that lost time. In one case the gateway's send calls for a frame returned over
3.6 ms, and the packet socket saw all of it within 0.5 ms at the end. The device's `pfifo_fast` had held the packets, probably while the
core that was running it was stolen. With `noqueue` on the same VMs, the longest burst of a gateway fell from 10.1 to 3.5 ms, so the runs use that.

It has a cost. A full device now refuses the send, after the packet socket has seen it. The gateway rightly counts nothing, and `ledger_sent` and
`flow_burst` fail falsely for gateways whose device drops. That is inferred: the wire has more than the ledger, only with `noqueue`.
A count above the queue discipline, in a `tc` or cgroup hook, would have neither fault, and was not built. Instead the device's queue is now 20,000 packets long.
`ledger_sent` then held in all later runs, where it had failed 387 and 897 times. If a device still refuses datagrams, `check` calls the run invalid and blames no ledger.
