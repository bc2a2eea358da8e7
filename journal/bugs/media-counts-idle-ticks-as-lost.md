# `receive` counted idle ticks as lost frames

**Found by.** Independent test of the clients.

**How it showed.** Six frames and 54 empty ticks gave "54 frames lost".

**Cause.** Every outcome with a reason was counted.

**Fix.** `encoder_skipped` counts neither as a frame nor as a loss.

**Cost.** None.

**Test.** `test_receiver_does_not_count_ticks_of_an_unchanged_screen`.
