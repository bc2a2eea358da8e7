# A modifier that was held before the focus became another key

**Found by.** An independent test of the clients

**How it showed.** With Control and Caps Lock swapped, a switch to the viewer with Control held toggled the desktop's Caps
Lock.

**Cause.** SDL reports such a key without an X event, and by its function. The viewer took that for its position.

**Fix.** On X11, a modifier without an X event travels as its keysym.

**Cost.** None.

**Test.** `test_remapped_modifier_that_is_held_before_the_focus_keeps_its_function`.

**Failed attempt.** Doing so for every key dropped the dead keys, which have no X event either.
