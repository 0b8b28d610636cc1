# relapse-1: one corrupt segment of a replaced shard drops the table's intact rows

Found by independent test, relapse-1. Open for a corrupt segment.

**Symptom.** A node had missed a resharding, one of its three segments was empty or missing, and the new shards were lost. `accept-data-loss` reported no damage, and none of 240,020 rows was in any table.
The node's files stayed in `replicas/shard-0.recovered`.

**Cause.** `ReplacedShards` ends the scan of a table at the first corrupt segment and only logs that. A table without copied rows gets no row in the report.

**Fix.** The missing file had this effect only through the fix of [outage-2](missing_segment_of_replaced_shard_outage-2.md), which is undone.
For a corrupt segment, the scan would have to continue, and the report name the table. There was no time to try that.

**Test.** `ReshardingTest.recoversOnlyTheOtherTablesOfOldShardWithCorruptSegment` is expected to fail.
