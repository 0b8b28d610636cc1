# outage-2: a missing segment of a replaced shard kept a loss pending

Found by independent test, outage-2.

**Symptom.** A node had shards that no map named, and one lacked a segment file. After an accepted loss, `convoy.data_loss` stayed `pending`, and no row of those shards was recovered.
The tester reached that through the reverted attempt at [salvage-1](discarded_disk_replaces_rows_salvage-1.md). A node that has missed a resharding shows it too.

**Cause.** The replay of a closed replica failed with `NoSuchFileException`, which counts as transient. All of the node's replaced shards are copied in one transaction.

**Fix.** The replay creates an empty file, as the start of a single replica does. The segment then counts as corrupt, and the other tables and shards are copied.

**What stays.** As with any corruption of a replaced shard, only the node's log names the rows that were not copied. By the code, a permanent read error still keeps the loss pending.

**Test.** `ReshardingTest.recoversTheOtherTablesOfOldShardWithMissingSegment`, seen failing without the fix.

**Cost.** One read of the manifest for each replaced shard. Not measured.
