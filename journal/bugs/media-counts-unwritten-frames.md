# `receive` counted frames that it did not write

**Found by.** Independent test of the clients.

**How it showed.** After SIGINT, the output lacked the last 7 KB of the summary.

**Cause.** Frames that arrived during the close were counted and dropped.

**Fix.** They are queued, and written after the close.

**Cost.** The queue can exceed its 32 MB by what arrives during the close.

**Test.** `test_slow_reader_gets_every_counted_byte_after_a_close`.
