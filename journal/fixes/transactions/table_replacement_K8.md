# K8: inserts during a table replacement stayed in the old table

**Found by** an independent reviewer (a model): 72 of 149 rows were missing from a table that `CREATE TABLE AS` and two renames had replaced.
With the rename first and a `DROP TABLE` last, which is safe in PostgreSQL, such rows were lost.

**Cause.** Schema changes take no locks, and nothing checked at the commit that the copy was current. A write was tied to its table's id alone,
so it could also commit into the old table after the replacement.

**Fix.** A commit lists its requirements in the appended component `CommitRequest.requiredTables`; older entries lack it, and replay as before.

- No other table has taken the name of a table that it wrote.
- A table that it read to write another, and that it drops, truncates or replaces, is unchanged since the first such read.

So the second of the two commits fails with 40001. An autocommit write is then run again, on the new table.

**Copies through the client** escaped that check at first: `SELECT` or `COPY TO`, and then `INSERT` or `COPY FROM`. That lost committed rows, against the promise that a copy which replaces its table
in one transaction lacks no row. The server cannot tell where inserted values come from, so every table whose rows a statement returned counts as copied once another table gets rows.
A rollback to a savepoint does not undo such a read. The price is a needless 40001 for, say, a `count(*)`, a `TRUNCATE` and a load of unrelated rows beside a concurrent write.
[binder-1](copies_and_table_ids_binder-1.md) corrects the rule.

**Rejected, without trying.** `LOCK TABLE` would be a new feature. Tracking only copies into the table that takes the name would miss a staging table.

**Test.** `TableReplacementTest`.

**Cost.** Each commit record holds the names of its tables. Beside steady writes, a replacement in one transaction fails until they pause, as a rewriting
`ALTER TABLE` does. A copy that has committed before the renames is not checked, as in PostgreSQL; the rows that it lacks can be copied after them.
