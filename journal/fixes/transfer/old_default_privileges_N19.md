# N19: a restore granted the default privileges of an old backup in all schemas

Known in release 0.3.0, N19.

**Symptom.** An upgrade limits them to `public`.

**Cause.** Backups before 0.2.0 have no scope.

**Fix.** Their grants get `IN SCHEMA public`.

**Test.** `OldBackupUpgradeTest`.

**Cost.** None.
