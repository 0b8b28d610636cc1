# ledger-5: inserting a hidden key stopped its shard after a restart

Found by independent test, ledger-5.

**Symptom.** After ledger-1, the leader accepted a duplicate of a hidden key. The followers and the replay rejected it, and could not apply its commit.

**Cause.** The key check reads the cache of [ledger-1](rolled_back_delete_in_cache_ledger-1.md), which differed between replicas.

**Fix.** That of ledger-1. A log that 0.3.0 has already written in this way is not repaired, but its node is [no longer `up`](../recovery/diverged_replica_is_up_journey-2.md).

**Test.** `VisibleDeletesTest`.

**Cost.** None.
