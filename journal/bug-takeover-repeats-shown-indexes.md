# A successor desktop repeats shown indexes

**Found by.** Independent test of the C API, in 3 of 3 runs

**How it showed.** A successor desktop with the state file repeated indexes that had been shown, when its first client was new.

**Cause,** from reading the code. `FrameSender::start_epoch` never raises `next_index_` to the predecessor's position.

**Fix.** None has been tried.

**Test.** None yet.
