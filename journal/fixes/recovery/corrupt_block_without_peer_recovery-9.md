# A write that read a corrupt block stopped a shard with one replica

Bug recovery-9, found by an independent tester (a model).

**Symptom.** With `--replicas 1`, an insert whose key check read a corrupt block stopped the whole shard, also after the table was dropped.

**Cause.** XX001 in the state machine restarts the replica, which fetches the file from a peer. Without a peer the entry was replayed without end.
A merge with a corrupt input likewise stayed first in the queue.

**Fix.** Simply rejecting the prepare would be wrong, because the replica may be replaying one that it acknowledged before the corruption. So a replica
without peers answers XX001, but stores the rows whose keys it could not check. A live transaction then aborts, and a replayed one commits with its rows.
A merge with a corrupt input is skipped, and the planner avoids that segment.

A delete whose rows cannot be found cannot be stored. For that case, every replica remembers the writes that it has rejected, until they are accepted or
rolled back. If such a transaction commits, the replica marks the table as damaged, in checkpoints too, and answers its reads and writes with XX001. This also
keeps a replica that has diverged for any other reason from giving wrong answers: queries move to another replica.

Marking the table at the first failed check was rejected: one failed insert would have made all intact blocks unreadable.

**Test.** `DamagedTableTest`.

**Cost.** Two new checkpoint entries. A damaged replica is not repaired automatically. The rejections of a transaction without an accepted write are kept for
only the last 256 such transactions, and not in checkpoints.

**A corrupt header** of a checkpointed segment kept a replica without peers from starting, and so all tables of its shard. The loader now keeps such a file without opening it, and only its table answers XX001.
Later checkpoints link the file and store its marks, so the table serves again once the file is repaired ([repairs-1](checkpoint_without_replayed_write_repairs-1.md) covers a replayed delete of its rows). Marking the table as damaged was rejected: the next checkpoint
would drop the file for good. A missing file, and a corrupt manifest or log, still keep a single replica from starting.
