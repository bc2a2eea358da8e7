# `receive` ignored a signal while its FIFO had no reader

**Found by.** An independent test of the clients

**How it showed.** It still ran 12 s after SIGTERM.

**Cause.** The blocking `open` was restarted after the signal's handler.

**Fix.** It polls for the reader, and exits with 3 after a signal.

**Cost.** None.

**Test.** `test_signal_ends_a_receiver_whose_fifo_has_no_reader`.
