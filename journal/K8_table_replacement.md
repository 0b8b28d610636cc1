# K8: inserts during a table replacement stay in the old table

Open. Found by an independent reviewer (a model): 72 of 149 rows were missing from a table that `CREATE TABLE AS` and two renames had replaced.

The rows are stored, in the renamed old table. PostgreSQL does the same under `READ COMMITTED`, but there `LOCK TABLE` prevents it. Convoy has no table
locks, and refuses that statement with 0A000. No fix was tried, because it is a new feature. `KnownIssueTest` shows it.
