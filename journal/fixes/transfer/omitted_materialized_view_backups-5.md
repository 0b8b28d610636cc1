# backups-5: a materialized view that was left out failed the restore

Found by independent test, backups-5.

**Symptom.** A view with a `regrole` literal cost all rows.

**Cause.** The roles followed the views, and the rows of an omitted view were still loaded.

**Fix.** `RestoreSteps` puts the roles first, and the rows of an omitted view are skipped.

**Test.** `RestorableBackupTest.keepsTheRowsDespiteInvalidDefinitions`.

**Cost.** None.
