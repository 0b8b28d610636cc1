# migrations-1: a REPEATABLE READ write went to the table that a schema swap had replaced

Found by independent test, migrations-1.

**Symptom.** After two schemas were swapped, an older transaction inserted into the retired table, and the row was dropped with it. `SET SCHEMA`, a new table earlier in `search_path` and a replaced sequence behaved alike.

**Cause.** The check at the first lock compared the name of the table, but not its schema, and no statement resolved its names in the latest catalog.

**Fix.** The statement is bound once more while its lookups are recorded, and gets 40001 if one differs in the latest catalog: [the comparison of both catalogs](../../decisions/catalog/one_catalog_for_a_statement.md). `nextval` and `setval` check their name in the same way.

**Test.** `SnapshotCatalogTest.refusesAnOutdatedChange`, `LostLockTest.refusesAReplacedSequenceUnderAnOldSnapshot`.

**Cost.** See the decision.
