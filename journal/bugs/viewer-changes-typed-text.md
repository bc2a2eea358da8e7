# The viewer dropped AltGr, dead keys and non-Latin letters

**Found by.** Independent tests of the clients (`view-drops-keys`) and of input.

**How it showed.** With a German layout, `a@b` arrived as `aqb`. Cyrillic letters, Print, Pause, Menu and the horizontal
wheel never arrived.

**Cause.** Keys travelled as keysyms made from SDL's key codes, which the desktop's keymap often lacks.

**Fix.** A key also carries the XKB name of its position, which the desktop prefers. Escape and the modifiers keep their
keysyms, because SDL has already applied options that exchange them. Both wheels are sent with their step counts.

**Cost.** Up to 5 more bytes for each key event. With different layouts, which were never supported, letters follow the
desktop's.

**Test.** `test_every_key_of_a_keyboard_reaches_the_same_key_of_the_desktop`. The wheels have no test.
