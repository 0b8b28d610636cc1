# disks-2: a replayed range delete was lost beside a corrupt segment header

Found by independent test, disks-2.

**Symptom.** With one replica, a node replayed a committed `DELETE` of a date range while a segment was unreadable, and saved a checkpoint. After the repair of the file, the rows were back.

**Cause.** The search for the range visited only the readable segments, and succeeded. So the write counted as stored, and the checkpoint truncated the log.

**Fix.** Every search that succeeds without finding its rows throws XX001 while a segment is unreadable: ranges, optional deletes, and index deletes that follow predecessors. The write then counts as missing, and the shard saves no checkpoint until the file is repaired.

**Test.** `DamagedTableTest.recoversRangeOrOptionalDeleteThatWasReplayedWhileHeaderWasCorrupt`.

**Cost.** The log grows until the repair, as it does after any other delete. The entry's reply was XX001 before, too.
