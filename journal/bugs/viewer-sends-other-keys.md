# The viewer sent other keys for remapped modifiers and media keys

**Found by.** Independent test of the changes to the endpoints and tools.

**How it showed.** Volume keys pressed key code 204, an exchanged right Alt arrived as Super, and a Caps Lock that switches
layouts or composes was dropped. The first two came with the fix in `viewer-changes-typed-text.md`.

**Cause.** Xlib finds a key code for the keysym 0. On X11, SDL reports a remapped modifier by its function, so its scancode
is no position.

**Fix.** On X11 the viewer takes the position from the X event. The scancode is used only on Wayland and for keys that the
input method filters. The desktop ignores the keysym 0.

**Cost.** One more X connection, once.

**Test.** `test_every_key_of_a_keyboard_reaches_the_same_key_of_the_desktop`, with two XKB options.
