# A replay accepted a rejected write, which then blocked a committed one

Found by a model that followed up three leads of independent testers (models). It was shown with the logs of unit tests, not with processes.

**Symptom.** A shard reported that it lacked committed writes, or a table became damaged, after a restart in two cases:

| The original result | The replay |
|---|---|
| A released build blocked two deletes of one row, because a late duplicate had a pending segment. The retry of the second then won. | Since the fix of [recovery-1](pending_row_copies_recovery-1.md) it accepts the first. |
| With `--replicas 1`, an insert failed with a duplicate key. Another transaction inserted one of its other keys before the rollback. | If the block has become corrupt, it stores the first insert unchecked ([recovery-9](../recovery/corrupt_block_without_peer_recovery-9.md)). |

**Cause.** The log has no results, and in these cases the state does not determine them. The wrongly stored write locks the rows of the one that committed.

**Fix.** The commit decides, because a transaction commits only if each of its prepares was accepted or rolled back.

| Term | Writes |
|---|---|
| *Uncertain*: stored, but perhaps rejected originally | A delete of an earlier release, a write that could not be checked, and a write to a table that has a contested prepare |
| *Contested*: rejected, but perhaps accepted originally | A prepare of an earlier release, one that a transaction with an uncertain write blocks, and the later ones of the same transaction |

A replica keeps a contested prepare, in checkpoints too, and counts its transaction as pending. If that commits, the replica revokes the writes in its way, and applies the kept prepares.
Until then, a scan that sees the commit gets 57P03, and is tried again. A transaction that commits with a revoked write marks its table as damaged.
The leader's checkpoint may lack such transactions, so a follower also has them aborted once they have finished. A gateway marks its prepares as current by an empty `checkedRowIds` in place of null.

**The first fix was incomplete.** It kept the prepares only in memory, and only for 256 transactions. It also missed that a rejected prepare locks nothing: a third transaction then passed, and blocked a fourth that had committed.

**Rejected.** Restoring the released rule is impossible, because it depended on the progress of the leader's compaction. Keeping every blocked prepare of this release would let a
replica hide the loss of its accepted retry. A later write of the blocked transaction is no proof of acceptance that a live write could safely be revoked for.

**Tests.** `ReplayedRejectionTest`, `UncertainWriteTest`, `DamagedTableTest.keepsCommittedInsertBesideReplayedDuplicateKey`, `ShardStateTest.commitsDeleteThatOnlyTheReplayBlocks`.
`RandomReplayTest` replays the log of a leader that blocks random deletes, with random checkpoints, and compares the rows after each step. It passed 3,000 seeds (`-Drandom.replayCount`).

**Cost.** Two new checkpoint entries. The chunks of an uncertain write stay until its transaction ends or writes to that table again. [Layouts can differ](../cluster/layouts_after_upgrade_D21.md) afterwards.

## New transactions met different locks

A contested prepare locks nothing. Suppose that a wrongly replayed delete was still open when the old build stopped, and a new transaction changed that row before the sweep, which takes up to 4 s.
One replica then blocked that change, and the others stored it. If the first one led the shard, it accepted a second change of the row after the sweep, and the table could fail with XX001.

**Fix.** An entry with a prepare of this release first applies its resolution, and then aborts the pending transactions of earlier releases. All replicas then have the same locks.

That aborts no commit. Nodes of different releases refuse each other, and a gateway reads a view before a transaction's first write, so the resolution has every commit of the earlier release.
An entry without a resolution, or one that the shard refuses as incomplete, aborts nothing. No entry of a released build triggers the rule.

**Rejected.** A contested prepare could lock its rows. But two that wait for one row would then block each other.

**Test.** `UpgradedShardTest`.

**Cost.** One more checkpoint entry for each such transaction.
