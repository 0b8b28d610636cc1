# `CREATE INDEX` failed beside `TRUNCATE`, although the index was stored

Bug network-2, found by an independent tester (a model).

**Symptom.** If another session truncated the table during the build, `CREATE INDEX` failed with 42704, and `pg_indexes` listed the index.

**Cause.** `TRUNCATE` and a rewriting `ALTER TABLE` create the table and its indexes again with new ids. The session waited for the old id.

**Fix.** After any failure of the wait, `IndexBuildWaiter` looks for a ready index with the same name and predicate on a table with another
id, and then succeeds. [repairs-3](late_index_beside_truncate_repairs-3.md) covers a replacement that is not ready. The table's name is not compared, because the same transaction may rename it.

**Test.** `IndexBuildWaiterTest.succeedsIfTruncateHasReplacedTheIndex`.

**Cost.** One more snapshot after a failed build. The catalog records no lineage: an equal name and predicate on another new table
would be taken for the replacement, if another session committed it between the drop of the index and that snapshot.
