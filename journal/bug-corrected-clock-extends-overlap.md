# A key outlived its retirement time after a clock was corrected

- **Found by:** an independent test of the policy fixes.
- **Symptom:** A gateway started with a fast clock, which was corrected. After a rotation and a restart of every gateway, the overlap began again.
- **Cause:** A rotation had the time of the local clock without its backward steps.
- **Fix:** That time applies only if the fleet has no other host, or no peer has reported its clock.
- **Cost:** If the clocks of all hosts wrongly step back before a rotation, their correction shortens its overlap.
- **Test:** `test_rotation_on_a_corrected_clock_keeps_its_retirement_time_across_a_restart` in `tests/process/test_policy_partitions.py`.
- **Open:** A fleet on one host cannot tell a correction from a wrong step, and still has the bug (the expected failure of that test).
