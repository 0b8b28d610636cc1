# transactions-5, transactions-7, transactions-10: upserts decided on the snapshot alone

Found by an independent tester (a model).

- Under `REPEATABLE READ`, `ON CONFLICT DO NOTHING` skipped a key that another transaction had deleted, and the key stayed absent. Under `READ COMMITTED`
  it did not wait for an open delete.
- A key that was inserted after the snapshot gave 23505 instead of 40001, under `READ COMMITTED` after eight retries.
- NULL in a `NOT NULL` column of a proposed row was accepted if its key existed.

**Cause.** The plan dropped skipped rows, so neither a shard nor the constraint saw them. 23505 was retried by a separate, bounded rule.

**Fix.** The plan returns every proposed row with a flag. The ids of the rows that cause a skip travel in the appended component `Prepare.checkedRowIds`:
the shard answers as for a delete, but marks nothing. Older entries lack the component, and replay as before. A duplicate of a proposed key is 40001. If the
statement assigns another key, its updated rows are inserted after that check, so only their duplicates are 23505. A filter checks `NOT NULL` on the proposed rows.

Two alternatives were rejected without trying them. Deleting the skipped rows and rolling back to a savepoint needs no new format, but two statements that skip
the same keys could deadlock. Checking on every retry would starve a large `DO NOTHING` beside steady updates; so the third attempt trusts its snapshot,
which is newer than the deletes that the first two waited for.

**Test.** `UpsertTest`. The shard's check was lost once, when the code around it moved to `PrepareExecution`; the reproduction showed that.

**Cost.** An upsert that skips rows now logs a prepare on their shards and a commit. If one of those rows is updated meanwhile, it runs up to three
times, or fails with 40001 under `REPEATABLE READ`, as in PostgreSQL. An upsert that assigns another key takes a second round of
replication, and spills updated rows beyond 256 KiB.
