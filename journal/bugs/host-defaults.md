# Four defaults of the host that the gateway misjudged

**Found by.** A comparison of the code with its dependencies' sources and manuals

| Symptom | Fix | Rejected | Test |
| --- | --- | --- | --- |
| journald drops audit lines from 10,000 in 30 s. | The unit allows 10 million a second. | `LogRateLimitIntervalSec=0`, the obvious fix: systemd takes it for unset (systemd issue 22034). | `test_unit_raises_the_journal_rate_limit_with_nonzero_values` |
| Debian builds BBR as a module, which the service may not load. | The package loads it. A gateway warns once if the kernel refuses it. | `CAP_NET_ADMIN` for the service | `test_bbr_is_loaded_at_boot_and_at_installation`, `WarnsOnceIfTheKernelLacksTheAlgorithm` |
| At a device MTU of 1,460, refused probes counted as `send_buffer_full`. | Only a full buffer or queue has that cause. Other refusals are not booked: their content is sent again, or expires with its own cause. | Exempting probes alone misses a size that was carried from another gateway, and a firewall. A new cause would enlarge every record. | `test_probes_over_the_mtu_of_the_device_are_no_full_send_buffer`, `FitsMtuOfGatewayInterface` |
| TLS accepted a common name that the DNS names contradict. | OpenSSL's default | | `test_common_name_counts_only_without_an_alternative_dns_name` |

The first two tests check the package's files. Neither fix has run under systemd, or on a kernel whose BBR is a module.
