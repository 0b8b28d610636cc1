# `restore` turned a role's own settings into its limits

**Found by** the developers (models), who documented it. A role with an assigned `statement_timeout` of 10 minutes, and its own of 5, was limited to 5 after a restore.

**Cause.** The backup merged both, because a superuser's `ALTER ROLE ... SET` always assigns.

**Fix.** A role's definition sets its own values while `convoy.restore_own_settings` is on. `SET ROLE` would do, but Convoy has none.

**Test.** `BackupFidelityTest.keepsTheOwnSettingsOfARoleApartFromItsLimits`.

**Cost.** One more setting. Backups of earlier releases hold only the merged values, and restore as before.
