# backups-13: a repository restore left out the definitions that an upgrade had kept

Found by independent test, backups-13.

**Symptom.** Views and defaults of earlier releases were refused.

**Cause.** Only the logical restore converted them.

**Fix.** Both use `BackupMigration.upgradeDefinitions`.

**Test.** `OldBackupUpgradeTest` checks the conversion. Its use for a repository is checked only by the reproduction.

**Cost.** None.
