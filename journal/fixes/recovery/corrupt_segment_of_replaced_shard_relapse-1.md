# relapse-1: one corrupt segment of a replaced shard drops the table's intact rows

Found by independent test, relapse-1. Fixed in 0.4.0.

**Symptom.** A node had missed a resharding, one of its three segments was empty or missing, and the new shards were lost. `accept-data-loss` reported no damage, and none of 240,020 rows was in any table.
The node's files stayed in `replicas/shard-0.recovered`.

**Cause.** `ReplacedShards` ends the scan of a table at the first corrupt segment and only logs that. A table without copied rows gets no row in the report.

**Fix.** Each segment is read in a scan of its own, and a store with an unreadable segment is told to serve its other rows. The recovered table, which is created even without a row, records the shards that had more,
and the report lists it as `unrecovered`. A shard whose snapshot or log is damaged had been skipped as silently; it now gets such a row too.

**Remaining.** The rows of a segment after its first corrupt block are not read.

**Test.** `ReshardingTest.recoversTheIntactRowsOfAnOldShardAndReportsTheOthers` and `reportsAnOldShardWithoutAReadableManifest`.
