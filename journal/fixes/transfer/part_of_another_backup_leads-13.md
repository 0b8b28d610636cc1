# leads-13: `restore` accepted a part of another backup

**Found by** an independent tester (a model). A file of an older backup with the same row count was restored without an error.

**Cause.** The manifest had only row counts.

**Fix.** It has the SHA-256 of each part's rows, which `restore` compares before it commits. The format number stays, because the key is
optional.

**Test.** `BackupFidelityTest.refusesAPartOfAnotherBackup`.

**Cost.** Both commands hash all rows. Older backups have no checksum, and are checked as before.
