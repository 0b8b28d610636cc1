# Telling a damaged last commit from a torn write

Closes F5 and assumptions 1. [The manual](../../../docs/raft-log.md) describes the result.

## Problem

A single node was killed just after a commit, and one bit of that record was flipped. It started with 4 of 5 rows, and used the version again.
Only a later batch proved that a record had been synced, so any damage to the last batch counted as a torn write, and was dropped without a message.
An append also rewrote the page that held earlier, acknowledged records, and each start rewrote the last batch.

## Options

Mean µs per sync in three runs of 2,000, with the options interleaved write by write. A small program made the log's system calls (`O_DSYNC`) on ext4 on a shared virtual disk.

| Option | 300-byte batch | 6,000-byte batch |
|---|---|---|
| Before: packed records, 64 KiB preallocated | 208, 206, 196 | 232, 214, 198 |
| Packed, and a synced marker | 417, 409, 390 | 416, 385, 356 |
| Batches padded to 4 KiB | 233, 228, 221 | 232, 217, 200 |
| Padded, preallocation growing to 1 MiB | 225, 220, 209 | 212, 201, 185 |
| **The same, and an unsynced marker** | 227, 223, 211 | 216, 202, 185 |
| The same, and a synced marker | 425, 419, 400 | 402, 372, 346 |

Padding costs up to 13%, because the file must be extended more often; larger preallocation takes back a third to all of that. The unsynced marker costs about 2 µs.

Not built:

- **Judging by content**, where a record counts as torn only if one of its sectors is zero. The reported reproduction zeroes a sector, and a torn page with arbitrary bytes would stop a healthy node.
- **A marker after the batch in the same file.** Damage to the end of the file, or its truncation, takes both.

## Decision

A separate marker file is written after each sync and before the acknowledgement. The page cache keeps it through a crash of the process, and it is synced when the log is idle.
It must never be ahead of the log, so a truncation lowers and syncs it first.

After a power loss, nothing on one disk can tell whether the last sync completed, unless a second one followed. A shard needs none, because the commit log has its position, and a replicated
metadata group has other copies. Only a metadata group of one member has no witness, so only it pays the second sync.

Padding is part of the last record's body, and its length uses 16 bits of the header that were always zero. Earlier logs are therefore valid in this format, and need no conversion.
A file that ends inside a page gets a successor instead of an append.

**Costs.** A sync takes at least 4 KiB of log, so a log of small syncs reaches its size limit, and a snapshot, sooner: after 16,384 syncs at 64 MiB.
That exposed a fault: a due snapshot made the periodic check for a stalled disk wait for the lock of the state. The scheduler now takes that lock on another thread.

**Limit.** If a power loss hits a replicated metadata group within 200 ms of a commit, and that last batch is also damaged on every disk that has it, the commit is dropped with a warning only.
[N4](../../fixes/recovery/damaged_commit_after_power_loss_N4.md) has since added the second sync to every metadata group.

**Tests.** `RaftLogTest`, `LogDamageTest`, `PowerLossTest`. The last fails with XX001 if the log is opened without `O_DSYNC`.
