# manifest-2: steady calls of `setval` failed every backup

Found by independent test, manifest-2.

**Symptom.** Any role could make backups of both kinds fail with 40001.

**Cause.** The fix of runbook-8 took a new snapshot after any `setval`, at most 12 times.

**Fix.** That fix is reverted, and [runbook-8](sequence_set_after_the_snapshot_runbook-8.md) has another.

**Test.** `RestorableBackupTest.listsNoPositionThatSetvalHasLoweredAfterTheSnapshot` requires that the listing succeeds.

**Cost.** None.
