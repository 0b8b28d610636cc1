# survivors-5: accept-data-loss empties a rewritten table (open)

Found by an independent tester (a model). The previous release has it too. After `ALTER TABLE ... ADD PRIMARY KEY` and an accepted loss, a table had 0 of its 1,000 rows. There are two triggers:

- The shard's only survivor was down during the rewrite.
- The metadata group's survivor had the rewrite's commit at the uncommitted end of its log, and the lost majority had aborted the transaction.

**Cause.** A rewrite drops the table and inserts its rows into a new one. The catalog has that commit, the shard lacks the inserts, and the loss entry drops the old table.

**Designs that were considered, and not built.**

- Keeping the old table's files leaves rows that no statement can name.
- Giving the old rows the new id is wrong where the rewrite changes columns or the shard key.
- Discarding the end of the metadata survivor's log loses acknowledged commits, because it cannot know which entries were committed.
- Undoing the rewrite in the catalog works only if no shard has deleted the old table, and no later statement has used the new one.
  It needs the definitions of dropped tables, and an answer from every shard before any loss entry. This is the remaining candidate.

**Test.** `AcceptedShardLossTest.emptiesATableWhoseRewriteTheSurvivorMissed` shows the first trigger.
