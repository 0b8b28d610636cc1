# cluster-1: accept-data-loss deleted the shards of the other map

Found by independent test, cluster-1.

**Symptom.** A new shard lost its only disk while a snapshot still retained the old map. `accept-data-loss` deleted the old shard, which had all 3,000 rows, and 1,969 remained.

**Cause.** An accepted loss released the retired maps and the target map, and every node deletes a released map. With one replica, a resharding also cancelled itself when its source was lost, and deleted the target shards before any command.

**Fix.** A node deletes a released map only after a linearizable read has shown no uninspected loss. Before the metadata leader inspects a loss, it takes the released maps out of the topology,
with a `ReplaceTopology` entry that release 0.3.0 also applies. A node copies every shard that no map names to recovered tables. A resharding cancels itself only after each source shard has committed an entry.
[The decision](../../decisions/recovery/last_copies.md) lists every deletion.

A first fix changed the result of the loss entry, and so left the bug open until `finalize-upgrade`. It was removed.

A node that still runs 0.3.0 deletes at once, so the command refuses a loss of shards while such a node runs and another map exists. It cannot make that check for a loss of metadata, where the builds are unknown.

**Test.** `ReshardingFaultTest.recoversTheRetiredShardsAfterLossOfNewShard` and `recoversTheTargetShardsAfterLossOfSourceShard`, at both cluster versions. The tester's script also passes on a cluster that 0.3.0 has founded and that is not finalized. No test covers the cancellation, or the refusal beside 0.3.0.

**Cost.** Each node makes its own copy, so with three replicas the recovered tables can hold a row three times. A node that was down since a cancelled resharding also copies those shards. A deletion needs one metadata read.
