# A client that takes over misses the close

**Found by.** Independent test of the C API, in 3 of 3 runs

**How it showed.** A client that took over just before the desktop closed was still `CONNECTING` 12 s later.

**Cause,** from reading the code. The replaced client's `ClientEnd` stops the desktop's search for a client.

**Fix.** None has been tried.

**Test.** None yet.
