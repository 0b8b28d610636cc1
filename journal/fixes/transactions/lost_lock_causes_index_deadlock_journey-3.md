# journey-3: a transaction failed in a deadlock on an index with one that had lost its lock

Found by independent test, journey-3.

**Symptom.** A shard's leader paused after a provisional reply to T1. T2 updated the same row through the new leader, and both failed: T2 with a deadlock on a non-unique index.

**Cause.** T1 sent its index writes before the final reply, so both locked some index rows of one table row. `DeadlockBreaker` failed the younger, although T1 could not commit.

**Fix.** While a transaction has a provisional write, its waits for index rows neither send nor forward probes. The final reply either ends the transaction, or starts the detection. Waiting for that reply before the index writes would add a round of replication to each commit.

The first version still reported one wait: that of the final reply, which is blocked by the new holder. It could forward the holder's probe, and the test failed once on a busy machine. That reply now reports nothing.

**Test.** `PipelinedPrepareTest.failsOnlyTheTransactionThatLostItsLockInAnIndexDeadlock`.

**Cost.** A deadlock on a unique index is found only after the transaction's pipelined writes are logged. Not measured.
