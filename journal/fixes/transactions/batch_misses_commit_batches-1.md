# batches-1: a statement of a batch missed a commit that an earlier one had waited for

Found by independent test, batches-1.

**Symptom.** The second statement of a batch built on a commit, and the third did not find the row that this commit had inserted.

**Cause.** The set of a table, and the first round of repeated keys, ran before statements that precede some of their members. Those then waited, or took a later snapshot.

**Fix.** Statements that run out of order read one snapshot, and never wait for a row. If they meet another transaction, they are rolled back and run in order.

**Test.** `BatchOrderTest.seesTheCommitThatAnEarlierStatementWaitedFor`.

**Cost.** See [the order of a batch](../../decisions/transactions/batch_order.md).
