# The chunks of rejected loads stayed until their transaction ended

Bugs recovery-4 and stress-9, found by an independent tester (a model).

**Symptom.** A transaction that repeated a savepoint, a large insert that failed with 23505, and a rollback to the savepoint ended a majority of the nodes.

**Cause.** A payload's chunks were removed only when its prepare was accepted, or with the transaction.

**Fix.** A chunk names its statement, in an appended component. A rollback drops the chunks of its statements, and those that arrive later.
It also drops the descriptors that their writes kept for added columns. Dropping chunks at a rejection would be wrong: a prepare that is
blocked, or whose reply is lost, is sent again without them.

Rolled-back rows also kept counting toward a transaction's limit of 64 MB, so retries could end in 54000. A rollback now releases them, but only if it has an appended
flag: that count decides prepares, and older logs must keep their results.

**Test.** `RollbackCleanupTest`.

**Cost.** A few bytes for each chunk.
