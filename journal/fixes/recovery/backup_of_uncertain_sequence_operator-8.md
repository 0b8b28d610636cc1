# operator-8: a backup stored the outdated position of a sequence

Found by independent test, operator-8.

**Symptom.** After an accepted loss, a sequence rightly gave 55000. A backup stored its position, and the restored table's next row repeated an id.

**Cause.** Reading a position did not tell that it was uncertain, and the `setval` of the restore made it certain. `ALTER SEQUENCE` did the same where it copies the counter.

**Fix.** From cluster version 5, the reply says so. Both kinds of backup, `convoy.definitions` and such an `ALTER SEQUENCE` then fail with the sequence's 55000, which names the remedy.

**Test.** `RolledBackMetadataTest.copiesNoUncertainPositionOfSequence`.

**Cost.** No backup succeeds until each such sequence has had a `setval` or `RESTART`.
