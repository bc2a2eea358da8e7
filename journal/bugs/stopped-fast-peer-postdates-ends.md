# The clock of a stopped gateway postdated every end

- **Found by:** an independent test of the policy fixes.
- **Symptom:** `--key-file` tokens from after an end were refused for as long as that clock had been ahead.
- **Cause:** One unknown table sufficed to give a change the time of the fastest known clock, and former members counted.
- **Fix:** A single peer that has stopped and left the fleet does not have that effect.
- **Cost:** If it returns with a change that got 503, that change can override its repetition for about 2 s, or for good if the gateway of the repetition has restarted.
- **Test:** `test_end_does_not_take_the_time_of_a_stopped_fast_clock` in `tests/process/test_policy_partitions.py`.
- **With a static list:** A gateway whose clock is over 1 s ahead of a peer's reconciles with each peer as it stops, and says so. It
  then counts as having left, until it answers again. That stop takes about 1 s longer beside a silent peer.
- **Open:** It still postdates ends after a crash while a static list has it (the expected failure of that test), or if another gateway
  is missing too. A crashed gateway looks like one behind a firewall that resets calls, whose change with a 503 must not override its repetition.
