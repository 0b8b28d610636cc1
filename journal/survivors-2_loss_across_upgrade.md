# survivors-2: after an upgrade, accept-data-loss discarded a surviving commit

Found by an independent tester (a model). Under the previous release, a shard lost its majority before it had resolved a commit whose prepare the survivor had. The operator upgraded, and then accepted the loss.

**Cause.** Since [ledger-2](ledger-2_partial_commit_after_loss.md), the loss entry takes its outcomes from the archive, which a snapshot of that release lacks.

**Fix.** The archive starts with the snapshot's unresolved commits, at the shard's position, which is an upper bound of their prepares. They are kept if the survivor has that position.

**Still open.** If that position is lost too, as in the tester's case, they are discarded whole. The snapshot has no position for each commit, and no prepare is marked as the last,
so a survivor cannot tell a whole transaction from a prefix. Committing them regardless, as the previous release did, was rejected: a prefix can delete rows that were committed long before.

**Tests.** `OutcomeArchiveTest.keepsTheUnresolvedCommitsOfASnapshotWithoutAnArchive`; `forgetsASurvivingCommitIfThatSnapshotAlsoHasALostOne` shows the open case.

**Cost.** None.
