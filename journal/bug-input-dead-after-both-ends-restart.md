# Input stays dead after both ends restart

**Found by.** Independent test of the C API, in 3 of 3 runs

**How it showed.** After an earlier move, the desktop crashed while a new client connected, and restarted. Both ends were
`ACTIVE` and video flowed, but none of 118 input events arrived in 12 s.

**Cause,** from reading the code. `DesktopSearch::handle_desktop_state` ignores the new desktop, because its epoch is lower.

**Fix.** None has been tried.

**Test.** None yet.
