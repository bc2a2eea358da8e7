# While one gateway is stopped, an `end` takes another one's fast clock

**Found by.** Independent test of the operator's tools.

**How it showed.** With a static list, one clock 1 h fast and another gateway stopped in order, an `end` got a time 1 h ahead, and refused later
`--key-file` tokens.

**Cause.** A gateway announces its stop only if its own clock is fast. Otherwise it counts as missing, and a change takes the fastest known clock.

**Fix.** None was tried. Announcing every stop would add a call to each peer to every stop.

**Test.** `test_end_does_not_take_the_time_of_a_running_fast_clock_after_another_gateway_has_stopped` is expected to fail.
