# stream-6: dropping the last partition failed a subscription

Found by independent test, stream-6.

**Symptom.** The error said that the partitioned table was dropped or unpublished.

**Cause.** Without `publish_via_partition_root`, only leaves counted as published.

**Fix.** A partitioned table without partitions counts too.

**Test.** `SourceTransactionTest.followsTableWithoutPartitions`.

**Cost.** A new or refreshed subscription also creates such a table, and an existing one lists it as ignored.
