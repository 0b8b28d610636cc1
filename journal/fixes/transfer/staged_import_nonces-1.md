# nonces-1, nonces-4: a staged import differed from a direct one

Found by an independent tester (a model). Both are regressions of the staging table of [upgrades-9](large_dump_of_inserts_upgrades-9.md).

| Symptom | Cause | Fix |
|---|---|---|
| nonces-1: an omitted column got NULL in place of a default from `ALTER TABLE`. The test also showed that `DEFAULT now()` differed between rows. | The staging table had only the first statement of the definition, and computed the defaults in many transactions. | It gets the whole definition, and only the columns that the dump supplies are copied. The target computes the others in its one transaction. |
| nonces-4: a role with only `INSERT` could not import a dump with `ON CONFLICT DO NOTHING`. | The copy needs `SELECT`, and its 42501 replaced the 53200 that leads to another attempt. | After a failure that is particular to staging, the direct load is repeated with shorter statements, and then without concurrent jobs. |

Rows that supply different columns, which `pg_dump` does not write, are not staged, because one copy could not give each its defaults. If no direct load fits either, the table is refused.
A function call in a row itself, which `pg_dump` does not write either, runs in the transaction that stages that row.

**Tests.** `StagedDumpTest`, `SuppliedColumnsTest`.

**Cost.** The client parses each staged statement. A role without `SELECT` fills the staging table in vain before the direct attempts.
