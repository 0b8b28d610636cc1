# ledger-1, ledger-5: a lost DROP deleted rows that were written after the recovery

Found by an independent tester (a model). An accepted loss of metadata discarded a `TRUNCATE`. The table showed its old rows and took inserts, and 10 s later all of them vanished.

**Cause.** The shards had logged the drop, and carry it out when the horizon passes its version. The catalog used the table id again.

ledger-5 is the reverse: a survivor of a shard had missed a drop that the commit log had forgotten, and stored the table for good.

**Fix.** The entry that accepts a loss lists the ids of the catalog (`ReconcileTables`). Before it resolves anything, the shard cancels their pending drops, and drops its other tables.
It spares those that an open transaction may be creating ([survivors-4](dropped_table_with_pending_rows_survivors-4.md)).
Cancelling by version alone was rejected: after a forced `confirm-disks`, the lost versions are not one range.

A shard that carried out the drop before the loss no longer has the rows. They are part of the accepted loss, also where the lost statement was an `ALTER TABLE` that rewrote the table.

**Tests.** `AcceptedMetadataLossTest.keepsATableWhoseDropWasLost`, `AcceptedShardLossTest.deletesATableWhoseDropTheSurvivorMissed`.

**Cost.** One id per table and index in that entry.
