# recover-7: one start with a corrupt key block lost a whole shard

Found by an independent tester (a model). With `--replicas 1`, the log had a failed `UPDATE` beside three deletes of overlapping rows. After one start with a corrupt block,
every table of the shard gave XX001, also once the file was repaired.

**Cause.** The replay rejected a delete that had committed, and so skipped the entry of its commit and all later ones. A checkpoint then truncated the log.

**Fix.** The second fix of [replayed rejections](../storage/replayed_rejections.md) applies that delete, and the tester's script passes with it alone.
In addition, a replica without peers saves no checkpoint while it lacks a version that a skipped entry resolves. Any other wrong replay of this kind then ends with the repair of the file.

**Test.** `ShardStateTest.keepsTheLogOfASingleReplicaThatHasSkippedACommit`.

**Cost.** The log of such a replica grows until the file is repaired, or the loss is accepted.
