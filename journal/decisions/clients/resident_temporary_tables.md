# Small temporary tables stay in the session

**Problem.** Loaders copy 500 rows into a temporary table, merge them and empty the table. Each row was thus inserted into and deleted from a replicated table as well, and `MERGE` was a distributed join.
With `TRUNCATE` or `ON COMMIT DROP`, each transaction also changed the catalog version, which is part of the key of every cached plan on every node.

**Options.** Unreplicated shards would still need messages, and a new kind of group. A cache of the rows beside the stored table saves only the read. Neither was built.

**Design.** The rows are an immutable batch in `TemporaryTables.State`, which savepoints, retries and rollbacks already restore. A scan of such a table is bound as a virtual table, like a system table,
so every query can read it and no cache keeps its rows. Each write copies the batch, which is why the size is limited. Beyond the limit the rows move to the shards, inside the writing transaction.
Savepoints retain copies, so a session whose named objects exceed 128 KiB also moves them.

A commit with an unknown outcome leaves it unknown which copy is right. Keeping the old one could merge a staged row twice, or show rows that are also on the shards. The table therefore refuses reads until it is emptied.

A commit whose only schema changes create and drop unwritten tables omits them.

**Measurements** are in [local plans](local_plans.md). `CREATE TEMPORARY TABLE` still logs one metadata entry for its id.

**Tests.** `LocalWriteTest`. No test covers the unknown outcome on a real cluster.
