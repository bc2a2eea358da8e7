# A lone static screen can leave a lossy uplink late (open)

- **Found by:** Simulations of gray failures.
- **Symptom:** With 10% loss on the uplink, these many of seeds 1 to 100 missed the 3 s. In five of the 400 runs, a session had not
  resumed after 6 s.

| Static screens on the gateway | Clean link | 4 Mbps, 2% loss, 150 ms |
| --- | --- | --- |
| 1 | 12 | 26 |
| 2 | 0 | 31 |

- **Cause:** A static screen's 20 kbps allow [about eleven datagrams a second](../sequential-loss-tests.md), so a loss can take
  seconds to show.
- **Not fixed:** More probes would break that limit. No other fix was tried.
- **Test:** `test_only_static_screen_leaves_uplink_loss_in_time_with_every_seed` in `tests/process/test_gray_failures.py`, expected
  to fail.
