# survivors-4: a survivor kept a dropped table that had a pending write

Found by an independent tester (a model). The table still took 10 MB long after `accept-data-loss`.

**Cause.** The fix of [ledger-5](lost_drop_ledger-1.md) took pending rows as the sign that an open transaction is creating a table. That was wrong in both directions: it also dropped a new table
whose first insert had been rolled back, and with it the rows that its transaction committed after the loss.

**Fix.** A shard drops a table that the catalog lacks if its last commit precedes the loss, which proves that the creation had committed. It checks before and after the outcomes of the loss entry.
A table without any commit is removed as empty once its writes abort.

**Tests.** `AcceptedShardLossTest.deletesADroppedTableWithAPendingWrite`, `ReconcileTablesTest`.

**Cost.** None.
