# `check` exempted sessions on a link with room

**Found by.** Independent test of the documented commands.

**How it showed.** Four sessions on 100 Mbps with `sessions_per_link = 50` never resumed, and `check` exited with 0.

**Cause.** The exemptions divided a link by `sessions_per_link`, also for a group's last link and before sessions had joined.
The keyframe fit and the shared-link rule of `fair_share` did the same.

**Fix.** All of them count the sessions that have started on that link.

**Cost.** The checker is stricter, so a scenario that passed may fail.

**Test.** `SharedLinkExemptionTest.CountsOnlyTheSessionsThatUseTheLink`.
