# N36: a write got 40001 where PostgreSQL succeeds

Found by independent test, N36, and by a comparison of the manual with the known issues, Z7.

**Symptom.** A migration failed after another transaction's `ON CONFLICT DO NOTHING` without effect. A `REPEATABLE READ` `TRUNCATE` failed after another's `CREATE INDEX` or `DROP INDEX`, although the manual promises that a build fails no write.

**Cause.** A statement that had only checked rows reported a change of 0 rows, which advanced the table's version. `TRUNCATE` replaced the indexes of its snapshot, and the commit log requires the latest ones.

**Fix.** Such a statement reports no change. `TRUNCATE` drops and recreates the indexes of the latest catalog, and `SchemaOverlay` adapts those steps to the snapshot. A changed unique index still gives 40001, as for any write.

Open: a row wait ends after 60 s, and a large `UPDATE` after four attempts and 10 s. The first limit is the only remedy for a deadlock whose probes are lost. The second needs a write that resumes at the changed row. No fix of either was tried.

**Test.** `UpsertWaitTest.failsNoMigrationIfItSkipsAllRows` and `truncatesWithTheIndexesOfTheLatestCatalog`. `KnownWriteIssueTest` is expected to fail on the retry time, which a short `lock_timeout` replaces there. No test waits for the 60 s.

**Cost.** Not measured.
