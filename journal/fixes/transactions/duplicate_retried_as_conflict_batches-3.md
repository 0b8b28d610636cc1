# batches-3: the duplicate key of a plain INSERT was retried as the conflict of an upsert

Found by independent test, batches-3.

**Symptom.** A batch that alternated both statements stalled for 10 s before its 23505.

**Cause.** The upsert's check awaited all writes of the transaction, and took any duplicate of a primary key for its own.

**Fix.** The plain inserts of a batch run first, and their checks end before any other set starts.

**Test.** `BatchOrderTest.reportsEachErrorForItsStatement`.

**Cost.** One more round trip to the shards for a batch with both kinds.
