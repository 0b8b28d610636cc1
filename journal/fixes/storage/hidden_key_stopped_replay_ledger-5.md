# ledger-5: inserting a hidden key stopped its shard after a restart

Found by independent test, ledger-5.

**Symptom.** After ledger-1, the leader accepted a duplicate of a hidden key. The followers and the replay rejected it, and could not apply its commit.

**Cause.** The key check reads the cache of [ledger-1](rolled_back_delete_in_cache_ledger-1.md), which differed between replicas.

**Fix.** That of ledger-1. A log that 0.3.0 has already written in this way is not repaired, but its node is [no longer `up`](../recovery/diverged_replica_is_up_journey-2.md).

A repair was designed, and not built. The log has no results, so the replay would have to keep each prepare that fails with 23505, with its chunks, and store it if its transaction commits.
As a contested prepare, that makes the transaction pending on upgraded replicas only, which changes the result of entries that 0.3.0 has applied. It would also leave two rows with one primary key, which plans assume cannot happen,
and would not help a replica that has taken a snapshot since. The log of a single replica is kept meanwhile, so a later repair remains possible.

**Test.** `VisibleDeletesTest`. `ShardStateTest.skipsTheCommitOfADuplicateKeyThatTheLeaderAccepted` is expected to fail.

**Cost.** None.
