# batches-4: ON CONFLICT DO UPDATE failed on the old version of a locked row

Found by independent test, batches-4.

**Symptom.** An upsert raised 23514, 23502 or 22012 at once, for a row that an open transaction had changed. PostgreSQL waits, and uses the new version.

**Cause.** The action is computed from the snapshot's row, and its result is checked before any lock is requested.

**Fix.** Before such an error is reported, `FailedUpsert` finds the conflicting rows in the same snapshot and has their shards check them. That waits for open writers, and a committed change makes the statement run again. An upsert, update or merge also reports a duplicate key only once its other prepares have ended, since one of them may wait for the transaction that decides its rows. If a conflict key is a unique index, whose prepare follows that of the table, the duplicate first sends the buffered keys of the unique indexes and waits for them too. Of several stored keys, a shard reports only the first that it finds, so another duplicate on the same shard can still end that wait.

**Test.** `ConcurrentKeyTest.computesTheActionOfAnUpsertAfterItsWait`, `ConcurrentKeyTest.waitsBeforeItReportsADuplicate`, `UpsertWaitTest.waitsForTheKeyOfAUniqueIndexBeforeItReportsADuplicate`.
The open part is expected to fail in `KnownWriteIssueTest`.

**Cost.** An upsert that fails with a data error runs its source and its lookups once more. It may then take further values of a sequence.
