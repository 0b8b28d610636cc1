# A large write failed with 08006 when another node stopped

Bug history-8, found by an independent tester (a model).

**Symptom.** `INSERT ... SELECT` of 1.5 million rows on a healthy node failed with 08006, on a connection that worked.

**Cause.** A query is not retried once it has returned its first 4 MB, also if their consumer is a write. The statement was repeated only after 40001.

**Fix.** All writes read their query in one place, which turns the loss of a node after the first batch into 40001. The statement is then rolled back and run again
up to four times, however long it has taken. Inside a `REPEATABLE READ` block the client gets the 40001. A failure before the first batch
keeps its SQLSTATE, because the coordinator has already retried it.

**Test.** `WriteRetryTest.repeatsLargeInsertWhoseSourceNodeStops`.

**Cost.** The statement's work so far is lost.
