# A clip kept its first parameter sets

**Found by.** Independent test of input and third-party libraries.

**How it showed.** After a second sequence header in an FLV file, 30 of 60 pictures were wrong, with exit code 0.

**Cause.** Neither the reader nor FFmpeg 5.1's filter applied `AV_PKT_DATA_NEW_EXTRADATA`.

**Fix.** The reader opens a new filter with those sets, and the next keyframe carries them.

**Cost.** None.

**Test.** `test_parameter_sets_that_change_in_the_container_take_effect`.
