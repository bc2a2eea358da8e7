# A key outlived its retirement time after a clock was corrected

- **Found by:** an independent test of the policy fixes.
- **Symptom:** A gateway started with a fast clock, which was corrected. After a rotation and a restart of every gateway, the overlap began again.
- **Cause:** A rotation had the time of the local clock without its backward steps.
- **Fix:** That time applies only if the fleet has no other host, or no peer has reported its clock.
- **Cost:** If the clocks of all hosts wrongly step back before a rotation, their correction shortens its overlap.
- **Test:** `test_rotation_on_a_corrected_clock_keeps_its_retirement_time_across_a_restart` in `tests/process/test_policy_partitions.py`.
- **On one host:** No clock there tells a correction from a wrong step, so the rotation keeps the fast time, and only the time for which
  the gateway has held it ends the overlap. That count began at 0 in each process. `clock.v1` now has it: as a monotonic time within
  a boot, and as whole minutes of running time across a reboot. The file is written once a minute for 72 hours after a rotation.
  `PolicyClockTest` and the first case of the process test show it.
- **Limit:** The downtime of a reboot does not count, because only the wall clock measures it. The documents say so.
