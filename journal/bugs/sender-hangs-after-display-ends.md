# The sender hung after its X server had ended

**Found by.** CI.

**How it showed.** `send --display` printed its counts and never exited.

**Cause.** After an I/O error, Xlib leaves the display locked by the thread that saw it. That was the session's thread, and
the main thread then released the keys. It came with the fix in `display-resize-kills-sender.md`.

**Fix.** A lost input connection is not used or closed again.

**Cost.** None.

**Test.** `test_viewer_follows_a_smaller_display_and_closes_when_the_display_ends` holds a key, so that the session's thread
sees the error.
