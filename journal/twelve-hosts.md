# Twelve hosts, before the full-size run

## Question

One machine cannot show whether the rig works across a real network with separate clocks, what a session costs a gateway whose
datagrams leave the host, or whether bounded dialling holds on hosts that lose time to their hypervisor. Twelve hosts of 8 cores
are the fewest that give each of four gateways and its sessions the full-size run's load for each host.
