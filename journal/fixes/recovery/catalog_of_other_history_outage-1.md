# outage-1: the shards of one history were served under the catalog of another

Found by independent test, outage-1. Fixed in 0.4.0.

**Symptom.** In the scenario of [salvage-1](discarded_disk_replaces_rows_salvage-1.md), each history had created one table and added one enum label. After the accepted loss, a table showed the other table's row to its grantee, and a stored enum value had changed. No table was marked.

**Cause.** Both histories allocate the same table ids and enum keys, and each group chooses its log alone. The first attempt at salvage-1 made the shards keep the running history, while the metadata group took the log with the later term.

**In 0.3.1.** That attempt is reverted, after its extension to the metadata group had failed. Each group again elects a log by itself, usually that with the later term, which is from one history if that has had more elections in every group.

**What stayed open.** If one history has the later metadata term and the other the later term of a shard, they are still mixed. The reverted attempt had prevented that for a discarded shard beside running peers.
Without it, the tester also saw no node come up after a data-only node had returned with such a disk.

**Fix.** [Conflicting histories exchange no data](../../decisions/recovery/two_histories.md), and no loss is accepted while both run.

**Test.** `DiscardedDiskTest.acceptsNoLossUntilTheDiscardedDiskIsEmptied`. No election decides its result any more, so it needs no filter of votes.
