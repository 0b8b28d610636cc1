# migrations-7: a REPEATABLE READ widening did not rebuild an index that was newer than its snapshot

Found by independent test, migrations-7.

**Symptom.** A partial index lacked rows, and `DELETE` failed. `TRUNCATE` undid the rename of an index.

**Cause.** The statement handled the indexes of its snapshot, and its lock compared only the relation.

**Fix.** A schema change gets 40001 if an object that it alters or drops has an index, owned sequence or user in the latest catalog that the snapshot lacks.

**Test.** `SnapshotCatalogTest.refusesAnOutdatedChange`.

**Cost.** See [the comparison of both catalogs](../../decisions/catalog/one_catalog_for_a_statement.md).
