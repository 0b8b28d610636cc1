# backups-6: a repository restore kept the OIDs in `regclass` columns

Found by independent test, backups-6.

**Symptom.** They denoted nothing, or other objects.

**Cause.** Segments were copied as they are.

**Fix.** A backup holds the names of the OIDs, and the rows of such tables are translated and inserted. Below cluster version 5 the names are a definition that release 0.3.0 runs without effect, and the node that coordinates a restore loads all shards itself. For a backup of 0.3.0, the restore reports each such column, with the exit status 3.

**Test.** `RestorableBackupTest.translatesTheOidsInARepository`, and the same in `UnfinalizedBackupTest`.

**Cost.** `BackupCatalog` and `Load` have an appended component. These tables are restored at the speed of `COPY`.
