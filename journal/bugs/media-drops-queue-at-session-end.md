# `receive` discarded its queue when the broker ended the session

**Found by.** Independent test of the clients.

**How it showed.** The summary had 322,113 bytes, and the output 59,431.

**Cause.** `is_running` threw for a close by the broker, which skipped the last writes.

**Fix.** `receive` closes the session, writes its whole queue, and only then reports the cause.

**Cost.** It waits for a paused reader, or for 5 s without progress after a signal.

**Test.** `test_slow_reader_gets_every_counted_byte_after_a_close`.
