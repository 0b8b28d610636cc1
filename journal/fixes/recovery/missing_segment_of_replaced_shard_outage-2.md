# outage-2: a missing segment of a replaced shard kept a loss pending

Found by independent test, outage-2. Fixed in 0.4.0.

**Symptom.** A node had shards that no map named, and one lacked a segment file. After an accepted loss, `convoy.data_loss` stayed `pending`, and no row of those shards was recovered.
The tester reached that through the reverted attempt at [salvage-1](discarded_disk_replaces_rows_salvage-1.md). A node that has missed a resharding shows it too.

**Cause.** The replay of a closed replica failed with `NoSuchFileException`, which counts as transient. All of the node's replaced shards are copied in one transaction.

**Tried and undone.** The replay created an empty file, as the start of a single replica does, so that the segment counted as corrupt and the other tables were copied.
That turned a visibly pending loss into the silent one of [relapse-1](corrupt_segment_of_replaced_shard_relapse-1.md), which is worse.

**Fix.** The same change, now that the report names a table with a corrupt segment. Any other missing file of the snapshot counts as corruption of the whole shard.

**Test.** `ReshardingTest.recoversTheIntactRowsOfAnOldShardAndReportsTheOthers`.
