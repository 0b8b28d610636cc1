# Tables whose creation was rolled back stayed on every replica

Bug stress-2, found by an independent tester (a model).

**Symptom.** About 420 rollbacks of `CREATE TABLE ... AS` with 600 columns ended nodes of 512 MB, which then did not start again.

**Cause.** A replica creates a table at its first prepare, and only a committed drop removed it. Each had its own copy of the descriptor, and vectors with the aborted rows.

**Fix.** A table without rows is equivalent to an absent one, so each second the leader logs `RemoveEmptyTable` for such tables. A replica cannot
check emptiness itself, because that depends on its compaction. It checks what the log alone decides: that the table has no pending row,
and no commit after the version that the leader saw. Checkpoints therefore store each table's last commit version.

Comparing the stored tables with the catalog was rejected. It must wait for all open transactions, one of which may have created the table,
and a catalog that has lost entries would make it delete committed rows.

An affected directory must also load before any removal is logged. So the replicas of a node share equal descriptors, a table without recent rows has no vectors,
and aborted rows are dropped when a checkpoint is loaded, or when a table has no others.

**Tests.** `RollbackCleanupTest`, `TransactionMemoryTest.forgetsTableWhoseCreationIsRolledBack`.

**Cost.** A new log command, an appended component in checkpoints, and one pass over a shard's tables each second.
