# A session whose account only the desktop's token named was booked to no account

**Found by.** Independent test of the operator's tools.

**How it showed.** `vuora session list --account acme` listed the session, and `vuora ledger --account acme` had no row.

**Cause.** A connection's slot got the account of the client's token alone.

**Fix.** Once both ends are attached, a connection without an account takes the desktop's. Its earlier entries merge into that account.

**Cost.** None. A connection that never meets the desktop has no account.

**Test.** `AdmissionTest.ConnectionOfAClientWithoutAnAccountIsBookedToTheDesktops`.
