# `CREATE INDEX` failed an open transaction that had truncated the table

Id: drivers-4. Found by an independent tester (a model).

**How it showed.** After `TRUNCATE` and `INSERT`, a concurrent `CREATE INDEX` made the `COMMIT` fail with 40001.

**Cause.** `TRUNCATE` drops the table with the indexes of its snapshot, and creates both again. The drop requires that no index remains.

**Fix.** `Truncations` hides such a late index from the transaction's statements. At the commit it adds steps that drop the index and build it on the new table afterwards.

**Test.** `TruncateBesideIndexTest`, also with a second `TRUNCATE`, a dropped column and a rollback to a savepoint.

**Cost.** The index is built twice, and is not ready for a moment after that commit. `DROP TABLE` and a rewriting `ALTER TABLE` still conflict with `CREATE INDEX`.
