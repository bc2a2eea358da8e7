# Behind a firewall that rejects calls, a gateway admitted revoked tokens (partly open)

- **Found by:** a review of the design.
- **Symptom:** With `reject` rules between the gateways, a side that was cut off kept admitting for as long as the partition lasted.
- **Cause:** `ECONNREFUSED` counted as a stopped gateway. Linux also reports it for ICMP "port unreachable", the default of
  `reject` in iptables and nftables. A host without a listener sends a TCP reset instead.
- **Fix:** A peer call sets `IP_RECVERR` while it connects. An ICMP error in the socket's error queue makes the peer silent. Linux
  queues it since release 5.8, and an older kernel behaves as before.
- **Cost:** Three system calls for each peer call. Stopped gateways behind something that answers with ICMP, such as a Kubernetes service
  without endpoints, count like hosts without power.
- **Test:** `test_peers_that_a_firewall_rejects_with_icmp_count_as_silent`.
- **Open:** A firewall that answers with a reset sends exactly the packet of a host whose gateway has crashed. The survivors of such crashes
  must admit. `test_two_gateways_that_are_cut_off_from_a_revocation_refuse_its_token` is expected to fail.
