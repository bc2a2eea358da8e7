# 30,000 sessions on many hosts

## Questions

1. A tenth of the fleet, on 96 cores: how many light sessions can one VM's gateway carry, given [its packet rate](host-network.md)?
   What starts the first move without a fault, in either layout?
2. The full size: does anything grow with the number of gateways or hosts, and do the targets hold beside the slowest of 120 to 240 VMs?
3. The full size again, with 6 cores for each VM, 22 peers for each host and a host for the services: how much of the first runs' failure was the rig's?
