# backups-14: a repository restore gave a materialized view's rows other enum labels

Found by independent test, backups-14.

**Symptom.** The cluster had another enum of that name.

**Cause.** The view's definition does not name its column types.

**Fix.** Each restored column must have the stored labels under the stored sort keys.

**Test.** `RestorableBackupTest.changesNoValueOfAMaterializedView`.

**Cost.** None.
