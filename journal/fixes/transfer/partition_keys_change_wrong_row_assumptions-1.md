# assumptions-1: updates and deletes hit rows of another partition

Found by independent test, assumptions-1.

**Symptom.** With a key on each partition and equal ids, the subscription changed the wrong rows.

**Cause.** The replica identity was taken for a key of the merged table, both in the lookup and among the pending changes.

**Fix.** Each update and delete must match exactly one stored or pending row. Otherwise the table is copied again. [The decision](../../decisions/transfer/subscription_row_identity.md) has the options.

**Test.** `SourceChangeTest.followsChange`, the four cases of a shared identity.

**Cost.** Such a table is copied at each ambiguous change, until it has `REPLICA IDENTITY FULL`. A row that is inserted and changed within one commit is now looked up too. Not measured.
