# history-3: a failed write with `RETURNING` leaks query memory

Found by an independent tester (a model).

**Symptom.** Each failed or retried attempt left its rows reserved, until the node refused queries with 53200.

**Cause.** The reservation is released when the result is closed, and a failure of the flush or the commit dropped the result.

**Fix.** `DataStatementRunner.closeOnFailure` surrounds everything that follows a write, also in a pipeline.

**Test.** `StatementOutcomeTest.releasesTheRowsOfAFailedReturning`.

**Cost.** None.
