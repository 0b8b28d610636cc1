# N8: backups reused a corrupt pack

Known in release 0.3.0, N8.

**Symptom.** Each later backup was listed, but could not be restored.

**Cause.** A backup checked only a pack's size.

**Fix.** It [reads and hashes each pack](../../decisions/transfer/verified_backups.md) that it reuses, and uploads the segments of a corrupt one again.

**Test.** `RestorableBackupTest.replacesACorruptPack`.

**Cost.** Each backup reads all the packs that it keeps, and links all segment files until it ends; not measured.
