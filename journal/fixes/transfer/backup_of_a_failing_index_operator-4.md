# operator-4: a backup that was taken during a failing index build could not be restored

Found by independent test, operator-4.

**Symptom.** The load failed in the index's predicate.

**Cause.** A backup lists the indexes that are being built, and only the logical restore left one out, for an overflow, in `public`.

**Fix.** Each data error of a predicate names its index. Both kinds of restore drop an index that a load names, report it and continue. Omitting unready indexes from backups would lose those that are being rebuilt, and repair no existing backup.

**Test.** `RestorableBackupTest.keepsTheRowsDespiteInvalidDefinitions`.

**Cost.** None.
