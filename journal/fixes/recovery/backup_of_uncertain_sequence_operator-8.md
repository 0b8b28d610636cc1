# operator-8: a backup stored the outdated position of a sequence

Found by independent test, operator-8.

**Symptom.** After an accepted loss, a sequence rightly gave 55000. A backup stored its position, and the restored table's next row repeated an id.

**Cause.** Reading a position did not tell that it was uncertain, and the `setval` of the restore made it certain. `ALTER SEQUENCE` did the same where it copies the counter.

**Fix.** Once the metadata group has left its first era, the gateway asks the leader with a read that is not logged, and so works at every cluster version. A first fix put the flag into the reply of the log entry, and needed `finalize-upgrade`. Both kinds of backup, `convoy.definitions` and such an `ALTER SEQUENCE` then fail with the sequence's 55000, which names the remedy.

**Test.** `RolledBackMetadataTest.copiesNoUncertainPositionOfSequence`, and `AcceptedMetadataLossTest.readsNoUncertainPositionOfSequenceBeforeFinalization`.

**Cost.** No backup succeeds until each such sequence has had a `setval` or `RESTART`. A leader of release 0.3.0 lacks the read: a node that knows of an accepted loss of metadata then fails the backup with 55000 (erasure-4), and any other node takes the logged position.
