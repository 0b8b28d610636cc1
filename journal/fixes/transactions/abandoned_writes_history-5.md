# A bulk write without a majority ignored every timeout

Bug history-5, found by an independent tester (a model).

**Symptom.** A `COPY` with a `statement_timeout` of 20 s got its 57014 after 543 s, once two of three nodes were killed.

**Cause.** A node sends 16 MiB of large entries at a time, and each has 60 s from its admission. All chunks of a write were queued at once,
were still sent after the transaction had failed, and the statement waited for all of them.

**Fix.** Half a second after a failure or a cancellation, a transaction abandons its outstanding requests, also those of a rollback to a savepoint.
Their queued chunks are withdrawn, and their replies are ignored. That is safe: a rollback rejects later prepares of its statements, and the orphan sweep removes one that
follows an abort. The delay keeps the usual order, prepare before abort, on a healthy cluster. The first failed chunk now fails its write,
and an entry that has found no leader also fails those that wait for the same shard.

**Test.** `WriteWaitTest.cancelsBulkWriteToShardWithoutMajority`.

**Cost.** A prepare that is abandoned on an overloaded cluster may hold its locks until the next orphan sweep.
