# leads-19: accept-data-loss discarded a commit whose rows had survived

Found by an independent tester (a model). A replica stopped between a transaction's prepare and its commit, and the other two were lost later.

**Cause.** The commit log forgot an outcome once a majority had resolved it. No remaining disk then said that the survivor's prepare had committed.

**Fix.** `OutcomeArchive` keeps each outcome until every member of the shard reports it as resolved. After a loss, the gate logs where the surviving log ends,
and the entry that accepts the loss carries the archived outcomes whose prepares all lie before that. Committing every pending transaction that the archive
names would have stored halves of transactions.

The archive holds 65,536 outcomes, divided among the shards, and keeps the oldest. A transaction that was open when the survivor stopped, and committed
after that many others, is still discarded (`KnownArchiveIssueTest`).

**Test.** `AbandonedShardTest.keepsTheCommitsWhosePreparesAreAllOnTheSurvivor`.

**Cost.** One more metadata entry a second while writes go on, and one number per replica in each heartbeat.
