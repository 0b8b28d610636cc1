# history-11: DROP INDEX made an update of a transaction's own rows fail

Found by an independent tester (a model), under `REPEATABLE READ`.

**Cause.** Without the index in the newest schema, its writer fell back to the snapshot's spread keys. The deletes went to a shard that lacked the rows.

**Fix.** A statement does not write an index that it knows to be dropped. The commit already ignored such an index.

**Test.** `DroppedIndexTest`. **Cost.** None.
