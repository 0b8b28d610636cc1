# runbook-14: a repository restore changed the `bpchar` values of 0.1.0

Found by independent test, runbook-14. A lead of the same tester had the same cause: `restore --table` gave a materialized view the collation that its source column had since got.

**Symptom.** `'OSL'` became NULL or garbage with exit status 0, or the restore failed with "unknown value tag".

**Cause.** The restore creates a table from its definition, and loads the stored segments if the types have equal names. The `bpchar` of 0.1.0 is plain text, and today's has another encoding.

**Fix.** The restored table and its indexes take the backup's stored types; only an enum keeps its new id. So no segment is read by another type than it was written with, also in the backups that exist.
Converting the rows was the alternative, but a node of 0.3.0 that loads a shard would still have copied the segments.

A resharding, a logical backup, `LIKE`, `CREATE TABLE AS` and `ALTER COLUMN TYPE` keep such values (run). Recovered tables copy the descriptor's types (read).

**Test.** `StoredTypeRestoreTest`, on a repository that 0.3.0 wrote. It failed without the fix at its first restore.

**Cost.** None expected; not measured.
