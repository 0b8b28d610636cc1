# operator-1: a restore that was continued after an accepted loss lacked rows

Found by independent test, operator-1.

**Symptom.** It exited with 0 without the rows of the lost shard.

**Cause.** Both kinds of restore trusted their record of the loaded parts, which a loss does not reset.

**Fix.** A repository restore counts the rows of each table and whole index before it publishes them. A logical restore counts each table at its end: fewer rows than the manifest has fail it, and so do more after `--resume`.

**Test.** `RestorableBackupTest.hidesRowsDuringARestoreAndDetectsTheirLoss`. The count of a repository restore is checked only by the reproduction.

**Cost.** One scan of the row ids of each table and index; not measured. A client that deletes rows during a logical restore fails it.
