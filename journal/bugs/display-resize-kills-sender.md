# A smaller display ended the sender

**Found by.** Independent test of input and third-party libraries.

**How it showed.** Xlib exited with `BadMatch`. Enter stayed held, and the viewer waited forever. The end of the X server had
the same effect on the viewer.

**Cause.** Xlib's default error handlers call `exit`.

**Fix.** Errors return to the caller. The capture and the encoder follow the display's size, and a lost display closes the
session with exit code 3.

**Cost.** Two more X requests for each frame, and libX11 1.7 or later.

**Test.** `test_viewer_follows_a_smaller_display_and_closes_when_the_display_ends`.
