# `vuora-media` ignored a close while a pipe was idle

**Found by.** Independent tests of the clients and of third-party libraries (also as `media-send-hangs-on-idle-pipe`).

**How it showed.** With an idle input pipe or a stopped reader, neither SIGTERM nor the other end's close ended the process.

**Cause.** The main thread blocked in `read` or `write`, which the signal handler restarted.

**Fix.** A thread interrupts the read once the session stops. The output is written only when `poll` reports room.

**Cost.** One thread, and one `poll` for each 4 KB.

**Test.** `test_closing_either_end_closes_both_while_the_input_pipe_is_idle` and
`test_slow_reader_gets_every_counted_byte_after_a_close`.
