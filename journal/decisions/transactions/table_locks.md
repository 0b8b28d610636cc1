# Table locks in place of guesses about copies

Closes F1, F2, binder-1, audit-3, the swap after `LIKE`, and the schema-change part of K58.

## Problem

Schema changes took no locks. The commit guessed from the order of a transaction's statements whether it had copied a table, and then compared versions.
Three rounds of patches extended the guess. Of 19 ordinary migrations beside a writer, 13 still ended silently with other rows than in PostgreSQL.

## Options

| Option | Result |
|---|---|
| More rules about copies | Rows that pass through the client cannot be traced. Each rule left another form open. |
| Every lock in the metadata log | Not built. It adds a log entry to each write transaction, of which the target has 2,000 a second. |
| Shared locks in each node's memory; stronger ones in the log, confirmed by every live epoch | Chosen. A writer sends no message. A schema change pays two log entries and a request to each node. |

An epoch owns a logged request, because the end of an epoch already stops its commits. So no lock depends on a clock.

Queries take no lock, so that a dashboard never waits for a migration. One rule replaces what PostgreSQL's `ACCESS SHARE` would give: a transaction that removes
what it has read fails if that has changed since.

## What failed

- Index statements first took `SHARE UPDATE EXCLUSIVE`, and `OWNER TO` nothing, since neither needs a pause of writes. But a migration that began with one of them, and then copied,
  deleted and reloaded the rows, lost a concurrent insert that PostgreSQL delays. They now take PostgreSQL's modes, unless an index statement is the last of its transaction.
- With 150 ms between nodes, a deadlock of two transactions was not detected in 15 s (0.3 s without the delay).
- `REPEATABLE READ` first failed a write after any change of its table's definition, even an added column.

## A query's result that overwrites a migration

The one rule was not enough. A client read a table, a migration added and filled a column, and the client deleted and reinserted its rows. PostgreSQL delays that migration; here its values were lost.

| Option | Result |
|---|---|
| A query in a transaction takes `ACCESS SHARE` if it is free | Not built. An idle dashboard transaction would block a migration, and all writers behind it. A query that found the lock taken would still need a check. |
| Fail any write after any change of what was read | Not built. It would turn `READ COMMITTED` into a stricter level beside every change stream. |
| Fail a statement that removes something, after a holder of `ACCESS EXCLUSIVE` has committed on a table that was read, if its rows or names differ | Chosen. It fails only in schedules that PostgreSQL would not have run. |

A changed definition shows most such commits. `LOCK TABLE` followed by an `UPDATE` changes none, so that commit stores its transaction id in the catalog.
The first version also failed the swap of a table that had been copied after an unrelated migration. A transaction may now remove a table's rows if it has read their current state.
It also failed an ordinary update after `ADD COLUMN`, which the history check reported. An update keeps the new column's values, so that case now fails only a delete.
The id was first stored if the holder had written to any table. A migration tool records its version in the transaction of its `ADD COLUMN`, so only the locked table's own rows count now.
