# operator-4, operator-18: default settings stopped `restore` and `backup`

**Found by** an independent tester (a model). A default `statement_timeout` or read-only mode made a complete backup impossible to restore.
A role with a `statement_timeout` could not take a backup.

**Cause.** `restore` committed the backup's defaults before it loaded rows, and reset none of the target's. `backup` failed if it was not
allowed to lift the timeout.

**Fix.** Both commands fix their settings and their time zone on every connection, as far as the role may. `restore` applies the defaults
last, in the transaction that ends it. A backup now includes the settings of `convoy`, which may be exemptions from the defaults.

**Test.** `BackupFidelityTest.restoresWhateverTheDefaultSettingsOfSourceAndTargetAre` and `takesABackupAsARoleWithLimits`.

**Cost.** Eight statements per connection.
