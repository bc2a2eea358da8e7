# The clock of a stopped gateway postdated every end

- **Found by:** an independent test of the policy fixes.
- **Symptom:** `--key-file` tokens from after an end were refused for as long as that clock had been ahead.
- **Cause:** One unknown table sufficed to give a change the time of the fastest known clock, and former members counted.
- **Fix:** A single peer that has stopped and left the fleet does not have that effect.
- **Cost:** If it returns with a change that got 503, that change can override its repetition for about 2 s, or for good if the gateway of the repetition has restarted.
- **Test:** `test_end_does_not_take_the_time_of_a_stopped_fast_clock` in `tests/process/test_policy_partitions.py`.
- **Open:** The stopped gateway still postdates ends while a static list has it (the expected failure of that test), or another gateway is missing too.
