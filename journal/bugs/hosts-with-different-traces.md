# The hosts of a run could have different traces

**Found by.** Independent test of the documented commands.

**How it showed.** Two sessions never started, and host 0 reported a broken promise.

**Cause.** The hosts compared only the scenario's text, but placement depends on the traces' rates.

**Fix.** They compare the checksums of all inputs, and all of them exit with 2 on a difference. Builds are still not
compared.

**Cost.** None.

**Test.** `test_every_host_refuses_a_trace_that_differs`.
