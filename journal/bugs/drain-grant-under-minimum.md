# A drain granted a keyframe of under 3 KB

- **Found by:** An independent check of a recorded load.
- **Symptom:** The budget was 1,502 bytes on a 0.5 Mbps link.
- **Cause:** `request_move_keyframe` did not apply `kMinKeyframeBudget`.
- **Fix:** It does.
- **Cost:** That keyframe takes longer on such a link.
- **Test:** `DesktopSessionTest.GrantsAtLeastTheMinimumBudgetForDrain`.
