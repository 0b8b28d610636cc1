# runbook-8: a backup stored a position that `setval` had lowered after its snapshot

Found by independent test, runbook-8.

**Symptom.** The restored table repeated its ids.

**Cause.** Positions are read from the latest state, as if they only advanced.

**Open.** Taking a new snapshot after any `setval` let any role fail every backup ([manifest-2](setval_fails_backups_manifest-2.md)), and was reverted.
Keeping the furthest position in each counter would fix it. It needs a new format, and was not tried.

**Test.** `RestorableBackupTest.listsNoPositionThatSetvalHasLoweredAfterTheSnapshot`, which is expected to fail.
