# operator-2: a continued restore mixed two backups with one number

Found by independent test, operator-2.

**Symptom.** After the repository was replaced, some shards had the rows of each backup.

**Cause.** The progress table identified its backup by URI and number.

**Fix.** It records the backup's cluster, version and time, and a continued restore must match them.

**Test.** `RestorableBackupTest.continuesNoRestoreOfAnotherBackupOrOfAReplacedTable`.

**Cost.** A restore that an earlier release has interrupted cannot be continued.
