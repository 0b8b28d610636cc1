# disks-1: the shared log erased entries after a failed fsync

Found by independent test, disks-1.

**Symptom.** A device rejected writes to one shard's log for some seconds. A later checkpoint succeeded, and after a power loss no disk had the acknowledged entries.

**Cause.** A failed fsync leaves the pages clean, also those of the appends that the other file of the shared log holds. Only the file of the failed checkpoint was marked for a replay, so the other one synced clean pages and was emptied.

**Fix.** Every checkpoint writes its appends again, from memory, and syncs them through the same descriptor. The flag that requested a replay is gone. [The decision](../../decisions/recovery/shared_log_checkpoints.md) has the options.

**Test.** `SharedLogFaultTest.repeatsTheWritesOfBothFilesAfterFailedSync` and `repeatsWritesWhoseFailureAnotherDescriptorHasConsumed`.
At 507c43d5 and shortly before, the tester's script kept all rows in two of six runs. The other four could not connect while the write errors lasted, and ended before the power loss.
In the two of those whose logs were read, the metadata log had failed with `ENOSPC`, once just after the failing logs were copied to new files. Whether those copies cause it is unconfirmed.

**Cost.** Each append is copied to the page cache twice, and stays on the heap until its checkpoint: usually up to 8 MiB a node, and at most 64 MiB. Speed was not measured.
