# leads-1: rows of a rolled-back COPY were committed to an index

Found by independent test, leads-1.

**Symptom.** After `ROLLBACK TO SAVEPOINT` and `COMMIT`, the table had 2 rows and its index 262,146. Another node had stalled for 0.8 s.

**Cause.** A queued write counted as ended when its wait for an earlier pipelined write was abandoned, although its encoder still ran. The rollback did not wait for that encoder, which then sent index rows under a later statement number.

**Fix.** A queued write ends only when its encoder has ended too, so every rollback waits for all encoders. The commit [verifies its writes](../../decisions/transactions/commit_verification.md), so rows that no statement reported fail it.

**Test.** `RolledBackWriteTest`, `CommitVerifierTest`.

**Cost.** A rollback waits for an encoder that waits for the metadata group, at most for the timeout of that request.
