# The cursor stayed limited after a dip of the link

**Found by.** Independent test of the changes to paths and rates.

**How it showed.** After 2 s at 0.5 Mbps, a light session kept getting a part of its cursor updates on a link of 100 Mbps.

**Cause.** The fix in `token-limit-debt-freezes-picture.md` also tied the cursor's limit to the link's estimate, which a
light session hardly raises.

**Fix.** The limit follows only the share and the token.

**Cost.** It brought back [a freeze on slow links](fast-cursor-freezes-slow-link.md).

**Test.** `LinkChangeTest.CursorOfIdleScreenRegainsItsRateAfterDip`.

**Failed attempt.** The first version of the test used a static screen, and passed without the fix.
