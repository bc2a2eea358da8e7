# A gateway started without a revocation during a change of `archive`

**Found by.** An independent test of the operator's tools

**How it showed.** One of three gateways had moved to PostgreSQL, and was stopped while the others confirmed a revocation. It
then started alone, and served the revoked token.

**Cause.** Any writer's stamp made the database current, also the starting gateway's own.

**Fix.** The database counts only if at most one missing gateway has never stored its table there. A change is on two
gateways, so one of them uploads it, within its upload interval. Requiring every gateway would make one lost host block each
start from a new database.

**Cost.** A start beside two missing gateways that have never written to the database needs `vuora policy accept`. A catch-up
from it opens one more connection.

**Two more cases.** The last gateway on a previous PostgreSQL database still trusted it, because the rows of those that left
stayed valid. So did the first gateway on a restored dump, which has the rows of all the others.

**Their fix.** Before a gateway copies a previous database, it marks its own row there as withdrawn, and in the new database each
row whose stamp is not original. It skips both if the two URIs name one database. A gateway stamps its row again when it uses
the database. A deletion, the first idea, would lose the row's list of latest changes, by which a deleted bucket is detected.

**A last case.** An independent test of the operator's tools found the restored dump too, and a pair of hosts with etcd. There the last
running host confirms a change with its own database, so one missing gateway can have the only copy. With etcd, every missing
gateway must therefore use the database. The cost is one `vuora policy accept` if a host was lost before it first wrote to a new or wiped database.

**Rejected.** Counting only original stamps needs no mark. But after each restart of PostgreSQL, two gateways that are down for
long would cost the archive its vote.

**Limits.** A gateway cannot withdraw from a database that is read-only or that it cannot reach, or after its disk was wiped. That database
is then [one that missed a change](../leads-policy.md#open). The mark is written in the background, as the uploads are.

**Tests.** `test_archive_that_the_missing_gateways_do_not_use_has_no_vote`,
`test_database_has_no_vote_beside_one_missing_gateway_that_can_confirm_with_another` and
`test_database_keeps_its_vote_under_another_uri_and_regains_it_after_a_return`.

**Independent review.** The test waits for each gateway's migration before the fault, because the withdrawal runs in the background.
Until it has run, the previous database is one that has missed a change, which stays a known issue.
