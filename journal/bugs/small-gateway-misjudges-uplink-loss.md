# A gateway with one or two sessions misjudges its uplink

**Found by.** The fault search

**How it showed.** In seed 2000053002433 and five like it, one or two sessions left a healthy gateway. In the three that were
read, their links had policers. In seed 2000097012606, a gateway's only session stayed on an uplink that lost 48%.

**Cause.** Not traced. The comparison of probes probably takes a policer's drops for the uplink's, and the second case for an
overloaded link.

**Fix.** None has been tried.

**Test.** Both seeds are in `known_failures.txt`.
