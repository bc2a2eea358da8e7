# A silently dropped stream is replaced only after 26 s (open)

**Found by.** Independent test of the changes to paths and rates.

**How it showed.** 9 of 11 clients needed 26 s, not the 13 s of the keepalives, and most sessions then moved twice.

**Cause.** Inferred: a write suspends the keepalives, and `TCP_USER_TIMEOUT` starts again from that write.

**Fix.** None has been tried.

**Test.** `test_client_learns_of_close_just_after_its_stream_is_silently_cut` is expected to fail for either delay.
