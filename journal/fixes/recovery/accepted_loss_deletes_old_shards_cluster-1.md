# cluster-1: accept-data-loss deleted the shards of the other map

Found by independent test, cluster-1.

**Symptom.** A new shard lost its only disk while a snapshot still retained the old map. `accept-data-loss` deleted the old shard, which had all 3,000 rows, and 1,969 remained.

**Cause.** An accepted loss released the retired maps and the target map, and every node deletes a released map. With one replica, a resharding also cancelled itself when its source was lost, and deleted the target shards before any command.

**Fix.** From cluster version 5, the loss of a current shard takes those maps out of the layout without releasing them. A node copies every shard that no map names to recovered tables. A resharding cancels itself only after each source shard has committed an entry. [The decision](../../decisions/recovery/last_copies.md) lists every deletion.

**Test.** `ReshardingFaultTest.recoversTheRetiredShardsAfterLossOfNewShard` and `recoversTheTargetShardsAfterLossOfSourceShard`. No test covers the cancellation.

**Cost.** Each node makes its own copy, so with three replicas the recovered tables can hold a row three times. The rule changes the result of a log entry, and so needs `finalize-upgrade`.
