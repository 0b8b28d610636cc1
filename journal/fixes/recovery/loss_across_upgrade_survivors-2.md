# survivors-2: after an upgrade, accept-data-loss discarded a surviving commit

Found by an independent tester (a model). Under the previous release, a shard lost its majority before it had resolved a commit whose prepare the survivor had. The operator upgraded, and then accepted the loss.

**Cause.** Since [ledger-2](partial_commit_after_loss_ledger-2.md), the loss entry takes its outcomes from the archive, which a snapshot of that release lacks.

**Fix.** The archive starts with the snapshot's unresolved commits, at the shard's position, which is an upper bound of their prepares. They are kept if the survivor has that position.

**Still open.** If that position is lost too, as in the tester's case, they are discarded whole. A healthy shard resolves a commit within about half a second, so only the last ones before the failure are affected.

**Why no rule is right.** The snapshot has one position for each shard, none for each commit, and no prepare is marked as the last. These two histories leave the same bytes on all surviving disks:

| Shard entry | History A | History B |
|---|---|---|
| 1, which survives | T inserts 1,000 rows | The same |
| 2 and 3, lost | Another transaction writes and aborts | T rolls back to a savepoint, and inserts 1,000 other rows |
| 4, lost | U inserts; then U and T commit | The same |
| The right result | T's rows of entry 1 | None of them: they were never committed |

`AmbiguousSnapshotTest` builds the metadata of both, and compares the encoded commit log, catalog and epochs. A rule that keeps the rows in A, as the previous release did, publishes rolled-back writes in B.
With a `DELETE` in entry 1, it removes rows that were committed long before. Discarding loses only recent commits, which the operator has accepted.

**Rejected.**

- Committing only inserts, or comparing the catalog's row counts: both pass in history B.
- Reading the positions from the metadata log before the snapshot. In the tester's scenario, build 1ab9eb4e saved the snapshot within 30 s of the failure, and had emptied that log within 50 s.
  Only a node that stopped between the two would gain.

**Tests.** `OutcomeArchiveTest.keepsTheUnresolvedCommitsOfASnapshotWithoutAnArchive`; `forgetsASurvivingCommitIfThatSnapshotAlsoHasALostOne` shows the open case.

**Cost.** None.
