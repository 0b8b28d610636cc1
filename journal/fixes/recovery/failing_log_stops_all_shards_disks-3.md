# disks-3: write errors in one log stopped all shards of a node

Found by independent test, disks-3.

**Symptom.** The device rejected writes to 64 KiB of one log. Within a minute, the node's other shard replicas failed too, and did not start again.

**Cause.** A checkpoint of the shared log succeeded only if all logs could be synced, and every truncation and opening of a log needed one.

**Fix.** A checkpoint keeps the appends of a failing log, and removes the others. That log fails its next write, so its replica restarts, and copies the file before it tries again. [The decision](../../decisions/recovery/shared_log_checkpoints.md) has the options.

**Test.** `SharedLogFaultTest.failsOnlyTheLogWhoseFileFailsAndKeepsItsWrites`.

**Cost.** None while no write fails.
