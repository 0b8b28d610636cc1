# journey-4: a statement that failed behind a savepoint kept its row locks

Found by independent test, journey-4.

**Symptom.** After a cancellation or any other error, other writers of the rows waited until the client sent `ROLLBACK TO`.

**Cause.** `TransactionState.fail` released only the table locks since the last savepoint.

**Fix.** It first rolls the writes back to that savepoint, as PostgreSQL aborts the subtransaction. If that fails, `ROLLBACK TO` tries again.

**Test.** `LockTimeoutTest.freesTheRowLocksSinceTheLastSavepointAtAnError`.

**Cost.** The error waits up to 1 s for the rollback on each shard that was written since the savepoint. Not measured.
