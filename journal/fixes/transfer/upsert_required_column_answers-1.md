# answers-1: `--upsert` refused a file without a `NOT NULL` column

**Found by** an independent tester (a model). A file that corrects one column of existing rows failed with 23502, once upserts checked the
proposed row as PostgreSQL does.

**Cause.** The `INSERT` named only the file's columns.

**Fix.** Omitted `NOT NULL` columns without a default are read from the existing row. A new row still fails.

**Test.** `ImportFidelityTest.upsertsAFileThatOmitsARequiredColumn`.

**Cost.** A join with the table, for such files only.

**Rejected.** `MERGE` would fail beside a concurrent insert of the same key.
