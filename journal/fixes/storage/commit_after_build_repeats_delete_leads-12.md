# leads-12: CREATE INDEX failed the commit of an older transaction with 21000

Found by independent test, leads-12.

**Symptom.** A transaction had updated 300,000 rows twice when another session created an index. Its `COMMIT` failed.

**Cause.** The commit looks up the index row of each deleted row version, in buffers. Two versions of a row find the same index row, and a later lookup did not see the deletes of an earlier one.

**Fix.** Each full buffer ends a statement, so the next lookup sees its deletes.

**Test.** `RetriedWriteTest.commitsRepeatedUpdatesAfterAnIndexWasBuilt`.

**Cost.** One wait for the shards for each full buffer, in such a commit only.
