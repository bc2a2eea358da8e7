# A light flow gets a long burst after its link fell (open)

**Found by.** Independent test of the rate and slot fixes

**How it showed.** With 10 ms of jitter and a fall from 10 to 1 Mbps, 8 of 16 sessions got a burst of 380 to 740 ms, 7 to 26 s later, and
lost up to four frames. After a fall to 2 Mbps, `link_mbps` was still 9.5 after 28 s.

**Cause.** Not confirmed. Jitter probably hides the fall, so that a later probe train follows the old peak rate.

**Fix.** None. It was found too late for an attempt.

**Test.** None in the repository.
