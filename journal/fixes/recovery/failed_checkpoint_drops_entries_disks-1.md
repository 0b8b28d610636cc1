# disks-1: the shared log erased entries after a failed fsync

Found by independent test, disks-1.

**Symptom.** A device rejected writes to one shard's log for some seconds. A later checkpoint succeeded, and after a power loss no disk had the acknowledged entries.

**Cause.** A failed fsync leaves the pages clean, also those of the appends that the other file of the shared log holds. Only the file of the failed checkpoint was marked for a replay, so the other one synced clean pages and was emptied.

**Fix.** Every checkpoint writes its appends again, from memory, and syncs them through the same descriptor. The flag that requested a replay is gone. [The decision](../../decisions/recovery/shared_log_checkpoints.md) has the options.

**Test.** `SharedLogFaultTest.repeatsTheWritesOfBothFilesAfterFailedSync` and `repeatsWritesWhoseFailureAnotherDescriptorHasConsumed`.

**A regression of the fix of disks-3.** The tester's script then could not connect in seven of nine runs. The copy of a failing log had deleted the old file, and ext4 gave its failing blocks to the next copy and to the metadata log.
The old file now stays as `archived-shard-*`, once for each log file. `SharedLogFaultTest.keepsTheFailingFileOfCopiedLog` shows that, and the script then kept all rows in four of four runs.

**Cost.** Each append is copied to the page cache twice, and stays on the heap until its checkpoint: usually up to 8 MiB a node, and at most 64 MiB. Speed was not measured.
