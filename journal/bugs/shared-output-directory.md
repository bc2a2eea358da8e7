# Two runs shared one output directory

**Found by.** Independent test of the documented commands.

**How it showed.** A second `run` deleted a running one's tables. The first then reported a broken promise, and marked the
second as finished.

**Cause.** No lock.

**Fix.** `run` and `simulate` lock the directory.

**Cost.** A refusal takes 1 s, because an interrupted run's cleanup process holds the lock for a moment.

**Test.** `RunDirectoryTest.RefusesDirectoryThatAnotherRunUses`.
