# history-1: a write that ran again after a conflict lost most of its rows

Found by independent test, history-1.

**Symptom.** `UPDATE 960` was acknowledged, but the table had 161 updated rows and its index 960. No fault was needed.

**Cause.** A restarted statement kept the prepares that shards had accepted, and adopted them if it produced the same bytes. The adoption passed their rows to the index writers. A full index buffer was then sent, and each send first rolled back the retained prepares, which nothing sent again.

**Fix.** The retention is removed: a statement that runs again is rolled back on all shards. Clearing the retained writes before the adoption was tried by the tester, and gave spurious 40001 errors. The commit now also [verifies its writes](../../decisions/transactions/commit_verification.md).

**Test.** `RetriedWriteTest.storesAllRowsOfAWriteThatRunsAgain`, `BulkWriteHistoryTest`.

**Cost.** A statement that runs again releases its row locks and sends all of its rows again. Writes by key still repeat only their rejected rows. See the decision for measurements. No format changes.
