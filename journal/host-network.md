# What the test VMs' network carries

## Question

The runs on [twelve hosts](twelve-hosts.md) were limited by packets, not by bits. The full-size scenarios must be sized by a measured
packet rate. At which rate does a VM begin to lose or delay datagrams, and does that depend on the datagram's size, on UDP
segmentation, on the VM's cores or on the network's MTU? One VM and three peers, for each size of VM, answer this.

In the full-size run a host has 120 peers, not 12. Does a packet then cost more? One VM and 100 one-core peers answer that.
