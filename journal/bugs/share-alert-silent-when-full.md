# VuoraFairShareLow never fired on a full gateway

- **Found by:** independent test of status and metrics.
- **Symptom:** no alert at a share of 1.9 Mbps.
- **Cause:** the rule tested the state `congested`, which `full` hides.
- **Fix:** it tests `vuora_fair_share_bytes_per_second`.
- **Cost:** none.
- **Tests:** `test_monitoring.py::test_each_alert_fires_on_its_fault_and_no_other`, whose fault is that series.
