# A false queue report shortens another customer's deadlines

- **Found by** the review of the [frame age estimator](../frame-age-estimator.md).
- **Symptom:** a client's false report made frames late in the first 4 s of any connection from the same /24 or /48.
- **Cause:** a gateway passed reports, which it cannot verify, between all clients of a network.
- **Fix:** it passes them only within one account. Clients of one account still trust each other, as do all without an account.
- **Cost:** a client that starts behind a standing queue learns nothing from neighbours of other accounts.
- **Test:** `NetworkQueueTableTest.ReportNeitherReachesNorDisplacesThoseOfAnotherAccount`.
