# DROP INDEX for a temporary table dropped a permanent index

Found by an independent tester (a model). `CREATE INDEX` on a temporary table builds nothing and recorded nothing, so `DROP INDEX` resolved the name in `public`.

`TemporaryTables` now records the name and its table, and follows commits, savepoints, renames and drops. `DROP INDEX` resolves those names first.
Storing them in the catalog was rejected, because the cleanup after a crash would have to remove them too. They do not appear in `pg_indexes`.

Test: `TemporaryIndexTest`, which compares with PostgreSQL 15. Cost: the names of one session are limited to 1 MiB.
