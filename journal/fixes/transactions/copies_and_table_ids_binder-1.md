# binder-1, binder-5, binder-10: the check of copies lost track of its tables

**Found by** an independent tester (a model), in the check of [K8](table_replacement_K8.md).

- binder-1: a copy through the client lost a committed row if another session had rewritten, truncated or swapped the source.
- binder-10: so did a copy of an empty table.
- binder-5: a query before `ALTER TABLE ... SET NOT NULL` failed the commit with 40001, for a write that the rewrite had seen.

The tests of the fix showed three more. A plain `INSERT ... SELECT` failed its commit if another session truncated the source. A copy lacked a row if another session renamed the source.
An open write committed into the old table if that was renamed before its replacement, or the copy after it.

**Cause.** The check took a missing table id for a drop by its own transaction, or for no read at all. But a rewrite and `TRUNCATE` assign new ids, and other sessions run them too.
It also noticed an insert only by its rows, and a replacement only by the name that the table had at first.

**Fix.** A commit checks only the tables that its own schema changes remove. `TableOrigins` lists them, and follows a table through the transaction's rewrites.

- Each must be unchanged since a read of it. If another session has dropped or replaced the source, any table may hold its rows, so all of them must be.
- A statement counts as an insert even without rows. If the source is dropped and its name reused, none is needed: a client sends nothing for an empty result.
- The catalog stores the version at which a copy replaced a table, and refuses writes on earlier snapshots. Both components are appended, so older entries replay as before.

**Rejected, without trying.** Counting every query before a drop, truncation or replacement is simpler. But `count(*)` before `TRUNCATE`, or before the rotation of a log table, would never commit beside steady writes.
Those have the same statements as an empty copy for which the client sends no insert.

**Empty copies.** Measured with a query of an empty table, then `TRUNCATE` or two renames, and no insert:

| The concurrent insert arrives | PostgreSQL 15 | Convoy at first | Convoy now |
|---|---|---|---|
| Between the query and the schema change | Deleted, or left in the old table | The same | 40001 for the copy |
| Between the schema change and `COMMIT` | Waits, and reaches the new table | Deleted, or left in the old table | 40001 for the copy |

A query of an empty table now always counts as a copy. Steady inserts cannot starve that transaction, because its retry finds rows. The catalog's estimated
row count tells whether a table is empty: a commit refreshes it whenever the count leaves or reaches 0.

Open: a query that selects none of a table's rows, with no later write, still behaves as in the third column (`KnownIssueTest.missesAWriteBesideAnEmptyClientCopy`).
Counting it would starve a client that checks for the table with `WHERE false` before `TRUNCATE`. As the first row shows, such a copy is unsafe in PostgreSQL too.

**Test.** `TableReplacementTest`; 21 of its 53 cases failed before.

**Cost.** One more version for each written table in a commit record. A query, `DROP TABLE` and `CREATE TABLE` of the same name fail with 40001 beside a concurrent write.
