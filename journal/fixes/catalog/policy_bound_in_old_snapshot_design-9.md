# design-9: the newest policy was bound with the functions of an old snapshot

Found by independent test, design-9.

**Symptom.** A reader saw a row that neither the old nor the new policy allows.

**Cause.** Only the columns and the relations of subqueries were compared with the snapshot.

**Fix.** The policies of each table run [the comparison of both catalogs](../../decisions/catalog/one_catalog_for_a_statement.md).

**Test.** `SnapshotCatalogTest.refusesAPolicyWhoseObjectsHaveChanged`.

**Cost.** A `REPEATABLE READ` query gets 40001 after a function or label of one of its policies has changed.
