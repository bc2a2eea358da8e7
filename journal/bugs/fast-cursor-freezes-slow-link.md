# A fast cursor froze the picture on a slow link

**Found by.** An independent test of the clients

**How it showed.** With 1,000 cursor updates a second on 0.7 or 1 Mbps, no frame was shown for as long as the pointer moved.

**Cause.** The cursor's limit followed the share and the token, but not the link, so the updates used the whole budget.

**Fix.** For 3 s after a frame has waited 60 ms, the cursor gets a quarter of the link's estimate. A permanent limit would
[outlast a dip](cursor-stays-limited-after-dip.md).

**Cost.** Such a session gets 140 to 200 updates a second, and its picture pauses for about 0.12 s every 3 s.

**Test.** `LinkChangeTest.FastCursorLeavesRoomForFramesOnSlowLink`.

**Failed attempt.** The link's queue and loss did not show the congestion, because the flow's own pacer prevents both. As a
further trigger, they kept a static screen's cursor limited on a link with 100 ms of jitter, which a test of the fix found.
