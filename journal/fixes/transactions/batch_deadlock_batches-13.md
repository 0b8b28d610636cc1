# batches-13: a batch took a later statement's locks first, and deadlocked

Found by independent test, batches-13.

**Symptom.** Two transactions that lock in one order got 40001.

**Cause.** A later round, or the first set, waited for a row while the batch held rows or tables of later statements, which a restart did not release.

**Fix.** As for [batches-1](batch_misses_commit_batches-1.md). The rollback also releases the table locks, and so does an attempt that leaves a locked table unwritten.

**Test.** `BatchOrderTest.holdsNoLockOfALaterStatementWhileItWaits`.

**Cost.** See [the order of a batch](../../decisions/transactions/batch_order.md).
