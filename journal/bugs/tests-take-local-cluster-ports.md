# A gateway of `vuora cluster` found its port in use

**Found by.** Repeated runs of the process tests with four pytest-xdist workers, once in 20 suites

**How it showed.** `gateway-0 exited with code 3 ... bind 127.0.0.1:22155: Address already in use` in `test_cluster.py`.

**Cause.** `PortAllocator` claims a block of 64 ports by listening on its first one, which excludes only other allocators.
`tests/process/fleet.py` drew from all ports above 12000, including those from 20480 that `vuora cluster` uses. With etcd and
PostgreSQL, seconds pass between a port's allocation and its use, and a stopped cluster holds none of its ports. A restarted
cluster also did not claim the blocks of its saved ports, so a new cluster could take one that was not bound at that moment.

**Fix.** `fleet.py` leaves out the ports of `vuora cluster`, and reuses its own in rotation. A restarted cluster claims its
blocks. `vuora run` and `vuora service` hold their claims until they exit, and need 27 blocks at once to reach 12000.
Another program can still take a port of a stopped cluster, whose next start then fails and names the address.

**Cost.** One listening socket for each block of a restarted cluster.

**Tests.** `test_ports_are_not_among_those_of_concurrent_tests` and `PortAllocatorTest.ClaimsTheBlocksOfSavedPorts`
