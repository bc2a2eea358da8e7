# The test of a minute's bottleneck failed now and then

**Found by.** Repeated runs of the process tests on four cores

**How it showed.** `test_session_status_names_the_bottleneck_now_and_in_the_history` found another bottleneck than
`uplink_share` in 1 of 7 runs.

**Cause.** The test was wrong. Its session lasted about two seconds, so one second of start-up or of a busy host could name
the minute.

**Fix.** The session runs until the history has five seconds of `uplink_share`.

**Cost.** About 4 s of test time.

**Test.** The same test.
