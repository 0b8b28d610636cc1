# manifest-1: an ordinary role's unfinished restore failed the superuser's logical backups

Found by independent test, manifest-1.

**Symptom.** `backup --directory` failed with 55000 until the table was dropped.

**Cause.** Retaining a snapshot ignores the mark of such a role, but the backup's queries did not.

**Fix.** They read the table under `convoy.restore_mode`, and the command prints a warning with its name.

**Open.** A repository backup copies the loaded rows without a warning, as in 0.3.0; no fix was tried. Neither kind of backup keeps the mark.

**Test.** `RestorableBackupTest.backsUpBesideTheUnfinishedRestoreOfAnOrdinaryRole`, whose last check is expected to fail.

**Cost.** One `SET` for each part; not measured.
