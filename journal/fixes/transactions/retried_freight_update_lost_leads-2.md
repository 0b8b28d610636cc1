# leads-2: history-1 lost ordinary rows beside other bulk writes

Found by independent test, leads-2.

**Symptom.** On 64 shards, beside two `COPY` statements, `UPDATE 70000` changed 1,084 rows of the table and 70,000 of an index.

**Cause.** That of [history-1](retried_write_lost_history-1.md). Each large write of a node and each shard divides the buffer limit, so short rows filled an index buffer too.

**Fix.** As for history-1.

**Test.** `BulkWriteHistoryTest`, `RetriedWriteTest.storesAllRowsOfAWriteThatRunsAgain`.

**Cost.** As for history-1.
