# One start with a corrupt segment lost its table, although the file was repaired

Bug repairs-1, found by an independent tester (a model). A regression of the fixes of [recovery-9](corrupt_block_without_peer_recovery-9.md).

**Symptom.** With `--replicas 1`, a node ran for 30 s with a corrupt segment header, and its log had an update of a row of that segment. After the file was
repaired, every read of the table still gave XX001. A corrupt block of row ids had the same effect.

**Cause.** The replay could not find the row, so the commit marked the table as damaged. The next checkpoint stored that mark and truncated the log, which had
the only copy of the write.

**Fix.** A replica without peers saves no checkpoint while it lacks a committed write, or a write of a pending transaction that failed on a corrupt file. A start
after the repair replays the log. An abort of the transaction, or the removal of the table, lets checkpoints resume. Refusing to start was rejected: without an
intact copy of the file, all tables of the shard would be lost.

**Test.** `DamagedTableTest`: `recoversUpdateThatWasReplayedWhileHeaderWasCorrupt`, `failsTableWhoseReplayedDeleteCannotFindItsRow` (a block) and
`resumesCheckpointsAfterAbortOrDropOfTable`.

**Cost.** Until the file is repaired or the table is dropped, the shard's log and its replay time grow without a limit, and the last checkpoint keeps its files.
