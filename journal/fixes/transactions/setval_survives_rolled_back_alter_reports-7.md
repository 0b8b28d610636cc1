# reports-7: setval after ALTER SEQUENCE survived the rollback

Found by independent test, reports-7.

**Symptom.** The sequence repeated values.

**Cause.** Without `RESTART`, the altered sequence kept the committed counter.

**Fix.** The first such `setval` gives the transaction a counter of its own. Copying the counter at each `ALTER`, as PostgreSQL does, would repeat the values of a rolled-back `nextval`, and hide that a position is unknown after a loss.

**Test.** `LostLockTest.endsSetvalAfterAlterSequenceWithItsTransaction`.

**Cost.** None.
