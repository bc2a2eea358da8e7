# A young gateway without sessions misjudged its previous archive

**Found by.** CI, and the reproducer of a clock step at a data directory's 24th hour

**How it showed.** Since 17e3fcd, a data directory with only a retention clock refused every query of a new archive. Yet any other
fleet's SQLite file on the host made it accept one, so its unit test failed after other tests had left such a file.

**Cause.** Without a log, nothing ties an archive to the gateway.

**Fix.** That part of 17e3fcd is undone: such a gateway has no history of its own, and demands no previous archive.

**Cost.** A retired gateway's history is omitted if `archive` changes in the upgrade, and every other gateway is young and has had no session.

**Test.** `YoungGatewayTest.KnownBugChangeOfArchiveIsAcceptedWithoutAnySession`
