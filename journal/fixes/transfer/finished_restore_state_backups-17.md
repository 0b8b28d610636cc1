# backups-17: a restore continued one whose table was gone, and restored nothing

Found by independent test, backups-17.

**Symptom.** It exited with 0.

**Cause.** The finished state outlived the table.

**Fix.** The progress table has a hash of the OIDs of its tables, which a continued restore must match.

**Test.** `RestorableBackupTest.continuesNoRestoreOfAnotherBackupOrOfAReplacedTable`.

**Cost.** None.
