# A replay accepted a rejected write, which then blocked a committed one

Found by a model that followed up three leads of independent testers (models). It was shown with the logs of unit tests, not with processes.

**Symptom.** A shard reported that it lacked committed writes, or a table became damaged, after a restart in two cases:

| The original result | The replay |
|---|---|
| A released build blocked two deletes of one row, because a late duplicate had a pending segment. The retry of the second then won. | Since the fix of [recovery-1](recovery-1_pending_row_copies.md) it accepts the first. |
| With `--replicas 1`, an insert failed with a duplicate key. Another transaction inserted one of its other keys before the rollback. | If the block has become corrupt, it stores the first insert unchecked ([recovery-9](recovery-9_corrupt_block_without_peer.md)). |

**Cause.** The log has no results, and in these cases the state does not determine them. The wrongly stored write locks the rows of the one that committed.

**Fix.** The commit decides. Such a write is *uncertain*. A replica keeps the prepares that it blocks, and the later rejected ones of the same transaction.
If that transaction commits, the replica revokes the writes in its way, and applies the kept prepares. A transaction that commits with a revoked write marks its table as damaged.

**Rejected.** Restoring the released rule is impossible, because it depended on the progress of the leader's compaction. Keeping every blocked prepare would let a
replica hide the loss of its accepted retry. A later write of the blocked transaction is no proof of acceptance that a live write could safely be revoked for.

**Layouts can differ after an upgrade.** A revoked write may have taken a segment id, and a replayed job above today's size limits leaves inputs that an earlier build merged. That replica then has other segments than
one whose checkpoint was past the entry. Rows, results and caches do not depend on that, with one exception that is now fixed: a job whose id named a segment with added columns dropped
their values. A segment that the leader lacks is compacted only once its own replica leads.

**Tests.** `ReplayedRejectionTest`, `DamagedTableTest.keepsCommittedInsertBesideReplayedDuplicateKey`, `ShardStateTest.commitsDeleteThatOnlyTheReplayBlocks`.

**Cost and limits.** A delete visits its candidate segments once more. The kept prepares are not in checkpoints. If one is saved between the prepare and its commit, or if a third transaction that was wrongly
accepted blocks a fourth, the replica still reports XX001.
