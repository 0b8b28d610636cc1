# backups-6: a repository restore kept the OIDs in `regclass` columns

Found by independent test, backups-6.

**Symptom.** They denoted nothing, or other objects.

**Cause.** Segments were copied as they are.

**Fix.** From cluster version 5 on, a backup holds the names of the OIDs, and the rows of such tables are translated and inserted. For an earlier backup, the restore reports each such column, with the exit status 3.

**Test.** `RestorableBackupTest.translatesTheOidsInARepository`.

**Cost.** `BackupCatalog` and `Load` have an appended component. These tables are restored at the speed of `COPY`.
