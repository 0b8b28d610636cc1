# Preserve unattributed rows, and mark damaged tables

Closes survivors-2, survivors-5, rebuild-2, leads-19, and losstest-1 to losstest-5.

**Problem.** `accept-data-loss` deleted surviving rows in four known cases. All had one cause: a shard deleted whatever an archive in the metadata group
did not tell it to keep. The archives are bounded, and formats 1 and 2 had none. Reading the code showed four more cases of that kind:

- A migration that copies a table and drops the source, if the survivor missed both.
- A table whose creation the metadata group had lost.
- The values of a column whose addition it had lost.
- Rows of a replicated table that its largest copy lacks.

**Decision.** The default is reversed. At the loss entry a shard keeps every stored table that the catalog lacks, unless it has logged the drop itself, and copies the
inserts of all pending transactions. It needs no history for that. The metadata leader's node then compares the shards' tables with the catalog, marks the damaged ones,
copies all those rows to ordinary tables, and only then lets the shards delete them.

| Option | Result |
|---|---|
| Larger archives | No bound is enough (leads-19), and old directories have no archive. |
| Roll the cluster back to the last version that all survivors hold | Discards commits that survive whole, and needs old row versions for as long as a replica lags. |
| Show the preserved storage in place, in a read-only schema | Copies nothing. But it needs its own `DROP`, privileges and backup, and one relation per shard for a replicated table. Not built. |
| Copy to ordinary tables (chosen) | Needs room for a second copy. `TRUNCATE`, `DROP`, `COPY`, `GRANT` and backups work without new syntax. |

**Details that decided the design.**

- Pending rows are copied, by hard links for segments, and not moved. Moving them would abort the transaction, and after an upgrade a live one may be pending at that entry.
- The id of a copy is a hash. Replicas that replayed a log of format 1 or 2 can disagree about pending transactions, so a counter would differ.
- A shard ignores `DropTable` for a preserved table. The leader's retry of an entry from before the loss can arrive after it.
- The shard records which tables had a commit at the loss. A statement that was bound before it can write the new storage before the check, which would hide the damage.
- The copy starts only once the commit log has the shards' new positions. A scan at a lost position failed after 10 s, and the command took 14 s instead of 4.
- All tables are unavailable until the check ends, because only the shard knows which ones it lacks a change of.
- An unknown stored table belongs to the relation with its id. Without one, it may be the source of the table with its name, of one whose ids enclose its own, and of any with later writes and half of its column names.
  Narrower rules failed: a shard keeps the name of the first write, a staging table can be older than its source (losstest-1), and a new table can have the old name (losstest-2). The rule marks a similar table needlessly
  if that has no commit on the shard. A copy with another name and other columns is a table with lost inserts like any other, and its source is recovered.
- A shard counts the dropped columns of its inserts, since a forgotten `DROP COLUMN` would otherwise show NULLs that nobody wrote (losstest-4). Old checkpoints lack that count.

**Kept.** `OutcomeArchive` now only decides whether rows return to their table or go to a recovered one. Without it, an operator would have to sort out the last commits after every loss.
`LostColumns` only fails the transactions that span a loss of metadata. `ADD COLUMN` needs no rewrite after one, since a table with forgotten columns is damaged, also if format 3 had finished that loss (losstest-7).

**Deleted.** `RewriteRepair`, `RewriteProjection`, `NullabilityRepair`, `RewriteArchive` and `LostRewrites`. A frozen archive replays old logs, in which its repairs consumed versions.
The upgrade checks every shard that ever accepted a loss (losstest-5). At first it accepted unfinished losses again; for all of them, that would rebuild the indexes and let the gate accept a new loss.

**Cost.** A missed rewrite now needs an operator's `TRUNCATE` and `INSERT`, where it was repeated by itself in the simple cases. Tables that were dropped on purpose while the survivor was away come back
as recovered tables. A statement looks into two empty catalog maps for each relation.

**Checked** on four processes with three shards. The survivor missed rewrites of a sharded and a replicated table, 260 rewrites of a wide one, a truncation, a swap, and the end of a transaction.
With directories of each of the three released builds, all 300,000 rows of the largest table came back with equal sums, as they did after a kill during the copy, and after an upgrade during the old repair.
What an old build's own loss entry has dropped stays dropped.
