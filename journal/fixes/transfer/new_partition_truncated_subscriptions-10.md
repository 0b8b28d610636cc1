# subscriptions-10: a partition that was created, filled and truncated kept its rows

Found by independent test, subscriptions-10.

**Symptom.** With `publish_via_partition_root`, the truncated rows stayed.

**Cause.** The stream omits that `TRUNCATE`, and PostgreSQL truncates a file of the same transaction in place, so the catalog has no trace either.

**Fix.** A write to a partition in the transaction that may have created it copies the table. `SubscriptionTest.followsPartitions` required no copy after exactly such a transaction, which cannot be told from this one. It now creates the partition in a transaction of its own, with the same assertions.

**Test.** `SourceChangeTest.followsChange`, "a new partition is truncated".

**Cost.** One more cause of copies.
