# A gateway started without a revocation during a change of `archive` (partly open)

**Found by.** An independent test of the operator's tools

**How it showed.** One of three gateways had moved to PostgreSQL, and was stopped while the others confirmed a revocation. It
then started alone, and served the revoked token.

**Cause.** Any writer's stamp made the database current, also the starting gateway's own.

**Fix.** The database counts only if at most one missing gateway has never stored its table there. A change is on two
gateways, so one of them uploads it, within its upload interval. Requiring every gateway would make one lost host block each
start from a new database.

**Cost.** A start beside two missing gateways that have never written to the database needs `vuora policy accept`. A catch-up
from it opens one more connection.

**Test.** `test_archive_that_the_missing_gateways_do_not_use_has_no_vote`.

**Open.** The last gateway on a previous PostgreSQL database still trusts it, because the rows of those that left stay valid.
That is the test's expected failure. A gateway could delete its row when it leaves a database, once the migration's marker
shows that the new URI names another one. That has not been tried.
