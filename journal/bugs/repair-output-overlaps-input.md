# ISA-L's output could overlap its input

- **Found by** the review of [outside assumptions](../outside-assumptions.md). No failure was seen.
- **Cause:** a frame's last fragment overlaps its predecessor, and missing fragments were restored in place.
- **Fix:** ISA-L writes to a separate buffer, which is then copied into the frame.
- **Cost:** one allocation for each block with a loss, and one copy of each restored fragment.
- **Test:** `ReedSolomonTest.RestoresBodyFromAnySufficientFragments`. It also passes without the fix, because this ISA-L
  writes only final values, which equal the overlapped bytes.
