# Checkpoints of the shared log

Closes disks-1, disks-3 and disks-4. [The manual](../../../docs/raft-log.md#the-shared-log) describes the result. No option was measured.

**A sync that has failed.** The kernel marks the pages clean, and reports the error only to the descriptors that were open.

| Option | Result |
|---|---|
| Mark both files for a replay after a failure | Rejected: another descriptor can consume the error just before a checkpoint opens its own. |
| Always replay from the shared file | Rejected: a read error or a deleted file would lose the appends. |
| Always replay from memory, and sync through the same descriptor | Chosen. It needs no flag. |

**One log that fails.**

| Option | Result |
|---|---|
| Fail the checkpoint | The old rule. It stops all shards. |
| Move the group's appends to a file of its own | Rejected: release 0.3.0 would ignore that file after a rollback. |
| Replace the shared file by one with only those appends | Chosen. The replica restarts, so that they do not grow. |

**A corrupt block.** Release 0.3.0 empties a file by zeroing its first page, so a file without a first block may have stale blocks, whose replay would bring back truncated entries.

| Option | Result |
|---|---|
| Ignore a file without a first block | Rejected: damage to one page loses all appends. |
| Truncate the file at each checkpoint | Rejected: every sync would then extend the file. |
| Zero all used blocks, and mark such files by a negative generation | Chosen. Release 0.3.0 only compares generations, so it reads them. |

A write is now also replayed if its preceding record is missing. A log that was restored without the shared log therefore gets a gap, and counts as damaged, where it used to count as old.
