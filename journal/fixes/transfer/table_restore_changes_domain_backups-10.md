# backups-10: `restore --table` added a check to the cluster's domain

Found by independent test, backups-10.

**Symptom.** Writes to other tables failed.

**Cause.** The checks ignored which objects were reused.

**Fix.** The progress table records those objects, and none of their definitions runs.

**Test.** `RestorableBackupTest.restoresWhatATableNeedsAndChangesNoSharedObject`. `UserTypeTest.restoresABackup` expected the dropped check to return, which is this bug; it now expects it only in a restored domain.

**Cost.** None.
