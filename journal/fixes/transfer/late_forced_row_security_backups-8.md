# backups-8: a table's owner read hidden rows during a restore

Found by independent test, backups-8.

**Symptom.** `FORCE ROW LEVEL SECURITY` was missing until the end.

**Cause.** It follows the rows because it would fail the `COPY` of an owner.

**Fix.** A superuser's restore forces row security before the rows.

**Test.** `RestorableBackupTest.hidesRowsDuringARestoreAndDetectsTheirLoss`.

**Cost.** None.
