# `vuora-media` refused an X server without XKEYBOARD

**Found by.** An independent test of the clients

**How it showed.** `send --display` exited on TightVNC, where release 0.2.0 works.

**Cause.** Sending keys by position required their XKB names.

**Fix.** Without names, keys travel as keysyms.

**Cost.** None.

**Test.** `test_keys_arrive_without_the_keyboard_extension`.
