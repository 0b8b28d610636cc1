# The retries of a write chose a lagging replica again

Found by an independent tester (a model): while one link had failed, a large `CREATE TABLE AS` twice failed with 40001 "lags behind".

**Cause.** A lagging replica fails after 200 ms. If the others had delivered 4 MB by then, the query could not be retried, and the statement ran again, up to four times.
Only the retries of a query recorded the failed node, so each run could choose it again.

**Fix.** A failure after the first rows also makes the coordinator avoid its nodes for 2 s.

**Test.** `QueryCoordinatorTest.avoidsReplicaThatFailedAfterTheFirstRows`. With four processes and one blocked link, 235 such statements succeeded before the fix,
so it is not proven that this was the cause of the tester's failures.

**Cost.** None. Inside a `REPEATABLE READ` transaction, the client still has to retry.
