# disks-4: one corrupt block of the shared log erased all later ones

Found by independent test, disks-4.

**Symptom.** After a power loss, each of three nodes had one flipped bit in another block. Every entry had two intact copies, but statements gave XX001.

**Cause.** The first invalid block counted as the end of the file, and a write without its preceding record was skipped. The file was then emptied.

**Fix.** The replay takes every intact block of the generation, and skips a write only if the log has another valid record before it. The gap is ordinary damage, which peers repair. A file with a read error is kept under another name. [The decision](../../decisions/recovery/shared_log_checkpoints.md) has the options.

**Test.** `SharedLogFaultTest.replaysTheBlocksAfterCorruptBlock`, `replaysTheWritesAfterCorruptRecordOfTheLog`, and two tests that stale blocks are not replayed. No test covers the read error.

**Cost.** A checkpoint overwrites all used blocks with zeros, which doubles the bytes written to the shared log. Speed was not measured. Release 0.3.0 reads the new files.
