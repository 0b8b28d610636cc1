# runbook-8: a backup stored a position that `setval` had lowered after its snapshot

Found by independent test, runbook-8.

**Symptom.** The restored table repeated its ids.

**Cause.** Positions are read from the latest state, as if they only advanced.

**Fix.** If a sequence was set since the snapshot, the backup takes a new one, and after 12 attempts fails with 40001.
Keeping the furthest position in each counter would avoid that failure. It needs a new format, and was not tried.

**Test.** `RestorableBackupTest.listsNoPositionThatSetvalHasLoweredAfterTheSnapshot`.

**Cost.** One more snapshot. Calls of `setval` that are more frequent than the listing of all definitions takes can fail every backup.
