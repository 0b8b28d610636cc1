# survivors-5: accept-data-loss emptied a rewritten table (partly open)

Found by an independent tester (a model). The previous release has it too. After `ALTER TABLE ... ADD PRIMARY KEY` and an accepted loss, a table had 0 of its 1,000 rows. There are two triggers:

- The shard's only survivor was down during the rewrite.
- The metadata group's survivor had the rewrite's commit at the uncommitted end of its log, and the lost majority had aborted the transaction.

**Cause.** A rewrite drops the table and inserts its rows into a new one. The catalog had that commit, the shard lacked the inserts, and the loss entry dropped the old table.

**Fix.** The rewrite is repeated from the old rows.

1. `RewriteArchive` keeps both definitions, within [its limits](rewrite_repair_rescue-1.md). The commit also names the dropped columns.
   At first, columns were matched by name, type and order, so a last column that one statement dropped and added again kept its old values.
2. An accepted loss marks the table with the property `LostRewrites`. Statements get 57P03, and commits that write it 40001.
3. The loss entry drops the old table only on a shard that has a commit in the new one (`DropRewrittenTable`). An empty new table proves nothing: its rows may have been deleted.
4. `RewriteRepair` converts the old rows, inserts those that belong to a shard without the rewrite, and removes the mark. That commit drops the old table.

**Cost.** A metadata snapshot holds the definitions of up to 1,024 rewrites, and a commit looks up one property for each table. After a loss, one node copies the rows, and the table is unavailable meanwhile. Neither was timed.

**Still open.**

- If an old row violates the new constraints (the survivor also missed its deletion), or the rewrite added a column with a default, the old rows go to a table `recovered_rows_<n>`.
  The cluster module cannot evaluate a default, and cannot know which duplicate was deleted.
- Rewrites beyond the archive's 1,024 or 4 MiB, and those of an earlier release, are not archived, so their rows are lost as before. A repair of the latter would shift the versions in the replay of a released log.

**Designs that were rejected.**

- Giving the old rows the new id is wrong where the rewrite changes columns or the shard key.
- Discarding the end of the metadata survivor's log loses acknowledged commits, because it cannot know which entries were committed.
- Undoing the rewrite in the catalog fails once any shard has deleted the old table, or a later statement has used the new one.

**Tests.** `LostRewriteTest` has the first trigger, and the first open case as expected to fail. `RewriteArchiveTest` and `RewriteProjectionTest` cover steps 1, 2 and 4. Only the tester's script has the second trigger.
