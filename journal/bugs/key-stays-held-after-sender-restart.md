# A key stayed held after the sender restarted

**Found by.** Independent test of input and third-party libraries.

**How it showed.** A key that was held when the sender died repeated without end.

**Cause.** The X server keeps XTEST state, and a sender released only its own keys. SIGHUP had no handler.

**Fix.** A sender releases every key and button at its start, and SIGHUP closes the session.

**Cost.** Keys that another XTEST program holds at that moment are released too.

**Test.** `test_restarted_sender_releases_the_key_that_the_killed_one_held`.
