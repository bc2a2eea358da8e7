# A tunnel behind an MTU black hole blames healthy gateways (open)

**Found by.** Independent test of the changes to paths and rates.

**How it showed.** The session reported `gateway_failed`, moved twice and had no picture for about 3 s, in 5 of 5 sessions.

**Cause.** From reading: only new connections use the small segment size, so the session fails over to a standby that stalls
too. `explain_missing_frame` ignores the suspected black hole.

**Fix.** None has been tried.

**Test.** None yet.
