# outage-1: the shards of one history were served under the catalog of another

Found by independent test, outage-1. The regression is undone, and an older variant is open.

**Symptom.** In the scenario of [salvage-1](discarded_disk_replaces_rows_salvage-1.md), each history had created one table and added one enum label. After the accepted loss, a table showed the other table's row to its grantee, and a stored enum value had changed. No table was marked.

**Cause.** Both histories allocate the same table ids and enum keys, and each group chooses its log alone. The first attempt at salvage-1 made the shards keep the running history, while the metadata group took the log with the later term.

**Fix.** That attempt is reverted, after its extension to the metadata group had failed. Each group again elects a log by itself, usually that with the later term, which is from one history if that has had more elections in every group.

**What stays open.** If one history has the later metadata term and the other the later term of a shard, they are still mixed. The reverted attempt had prevented that for a discarded shard beside running peers.
Without it, the tester also saw no node come up after a data-only node had returned with such a disk.

**Test.** `DiscardedDiskTest.servesOneHistoryIfAllOfItsTermsAreLater`, seen failing before the revert. `servesDiscardedShardUnderRestoredCatalogWithLaterTerm` is expected to fail: one run served the wrong row, and in another the nodes did not come up.
Both tests failed intermittently (1 of 12 and 2 of 6 runs), because the two restored replicas could elect each other. `VoteFilter` now lets only the discarded shard log win.

**Cost.** salvage-1 is open again beside running peers.
