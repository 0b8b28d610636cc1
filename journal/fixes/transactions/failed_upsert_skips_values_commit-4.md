# commit-4: a failed upsert called `nextval` twice for each key

Found by independent test, commit-4.

**Symptom.** The sequence had a larger gap than in PostgreSQL. A regression of the fix of batches-4.

**Cause.** `FailedUpsert` evaluated the keys again, to find the rows for which it must wait. The new keys were not those of the failed attempt, so it also missed that wait.

**Fix.** After a violation of `NOT NULL` or `CHECK`, an upsert with a volatile value waits for the row ids in its own batch, and evaluates nothing again. After the error of an expression it still evaluates its keys again: that is part of [commit-2](failed_upsert_waited_commit-2.md).

**Test.** `UpsertWaitTest.takesOneSequenceValueForEachRowThatViolatesAConstraint`.

**Cost.** That of commit-2.
