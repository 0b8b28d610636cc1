# backups-4: the name of a primary key failed a restore

Found by independent test, backups-4.

**Symptom.** A restore failed with 42P07 if a later relation had the name of a key, and another key its default name. After the first fix, both keys were renamed.

**Cause.** `CREATE TABLE` refuses a used name for its key, but not the name of a key for its table. So the backup gave the first key its default name.

**Fix.** Under `convoy.restore_mode`, a key may have a name that is in use, and a backup keeps the name that a table or view has taken.
With `--table`, and in a backup or cluster from before `finalize-upgrade`, a key whose name is in use still gets a default name; a restore that does so exits with 3.

**Test.** `RestorableBackupTest.restoresAKeyWhoseNameAndDefaultNameAreInUse`. It replaces an expected failure with the same tables, and was not run without the fix.
`KnownUpgradeIssueTest.renamesAKeyWhoseNameATableHasTaken` expects the failure for a backup from before finalization.

**Cost.** With `--table`, one query for each named key.
