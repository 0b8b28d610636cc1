# journey-1: `setval` after an `ALTER SEQUENCE` that changed no option survived the rollback

Found by independent test, journey-1.

**Symptom.** The sequence repeated committed values.

**Cause.** The fix of reports-7 inferred an alteration from a difference between the options.

**Fix.** The transaction records each sequence whose options it has set.

**Test.** `LostLockTest.endsSetvalAfterAlterSequenceWithItsTransaction`.

**Cost.** The fix caused [rename-6](rollback_undoes_setval_rename-6.md).
