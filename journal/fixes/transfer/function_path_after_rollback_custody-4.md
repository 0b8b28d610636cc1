# custody-4: release 0.3.0 could not restore a backup from before finalization

Found by independent test, custody-4. A regression of [backups-2](restored_function_path_backups-2.md).

**Symptom.** After a rollback, `restore` failed with 0A000 if one quoted function had been defined under another `search_path` than the default.

**Cause.** That path was printed as `SET convoy.fallback_search_path` at every cluster version.

**Fix.** It is printed as `SET search_path = 'pg_caller', ...`, where the first name stands for the caller's path. No user's schema starts with `pg_`.
Release 0.3.0 skips the name as a missing schema, and so restores the function as it does from its own backups.
Printing the old text below cluster version 5 would have reopened backups-2 until finalization.

**Limit.** `restore --table` of 0.3.0 compares definitions as text, so it asks you to rename such a function if the cluster still has it.

**Test.** `RestorableBackupTest.sharesAFunctionWhosePathAnEarlierReleasePrintedAsFixed` checks the printed text, and was seen to fail first. `RestoredMeaningTest.keepsTheCallersSchemaFirstInAQuotedBody` checks its meaning.

**Cost.** None.
