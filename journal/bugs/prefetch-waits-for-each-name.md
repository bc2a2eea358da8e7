# One slow name delayed the resolution of all later gateways

- **Found by:** independent test of the C API.
- **Symptom:** With AAAA queries dropped, one name was resolved each second, so a failover during a DNS outage had no
  address.
- **Cause:** `AddressPrefetch` waited for both answers for each name.
- **Fix:** The first pass waits 20 ms for a name, and later passes 2 s. One address ends the wait.
- **Cost:** A silent name server blocks up to two threads for each of 64 names in the first pass.
- **Test:** `tests/process/test_path_faults.py`, `test_unanswered_name_does_not_delay_prefetch_of_others`.
