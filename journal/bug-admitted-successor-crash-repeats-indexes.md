# A successor's early crash makes the next desktop repeat indexes (open)

**Found by.** Independent test of the rate and slot fixes

**How it showed.** A successor was killed between its admission and its activation, together with its predecessor. The next desktop
returned 12 indexes that the client had shown.

**Cause.** The link to the predecessor's state file is removed at the admission, before the predecessor's position is saved.

**Fix.** None. It was found too late for an attempt. Removing the link later is left to try.

**Test.** None in the repository.
