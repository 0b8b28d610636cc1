# manifest-1: backups beside the unfinished restore of an ordinary role

Found by independent test, manifest-1.

**Symptom.** `backup --directory` failed with 55000 until the table was dropped. A repository backup copied the loaded rows, and its restore exited with 0.

**Cause.** Retaining a snapshot ignores the mark of such a role, since any owner can set it. The backup's queries did not, and neither kind of backup kept the mark.

**Fix.** The queries read the table under `convoy.restore_mode`. `convoy.definitions` has an `omission` for each marked table. Both kinds of backup print a warning, and their restore lists the table and exits with 3.

**Test.** `RestorableBackupTest.backsUpBesideTheUnfinishedRestoreOfAnOrdinaryRole`, seen to fail first.

**Cost.** One `SET` for each part; not measured.
