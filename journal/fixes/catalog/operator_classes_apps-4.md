# apps-4: SQLAlchemy could not create a reflected table with an index

Found by an independent tester (a model).

**Symptom.** `Table.create` raised `TypeError`.

**Cause.** `pg_index.indclass` named no row of `pg_opclass`, so each column was reflected with the operator class `None`.

**Fix.** `pg_opclass` has one default class, which every index column uses.

**Test.** `catalog_vectors.slt`.

**Cost.** None.
