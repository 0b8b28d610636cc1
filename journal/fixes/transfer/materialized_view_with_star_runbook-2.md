# runbook-2: `restore --table` gave the star of a materialized view other columns

Found by independent test, runbook-2.

**Symptom.** The next `REFRESH` swapped two columns. With one more column, the restore failed and left a wrong view.

**Cause.** The star was expanded against the cluster's table, and named by position.

**Fix.** `SourceColumnChecker` refuses such a view, before anything is created, if a relation that it reads has other columns than in the backup. Printing the expanded list would not help the existing backups.

**Test.** `RestorableBackupTest.refusesAMaterializedViewWhoseStarHasOtherColumns`.

**Cost.** After a change of its columns, the table must be restored with the view.
