# After the upgrade, a role without CREATE archived nothing

**Found by.** Independent test of the operator's tools.

**How it showed.** Every ledger write failed with "permission denied for schema public". Release 0.2.0 had worked.

**Cause.** Each writer had to create the tables that were added since 0.2.0.

**Fix.** The schema check also reads the role's privileges. A writer that can neither create nor write those tables does
without them, and logs a warning.

**Cost.** Such a gateway records no progress, so queries fail while it is stopped.

**Test.** `PostgresConnectionTest.RoleWithOnlyThePrivilegesThatAnEarlierReleaseNeededUploads`.
