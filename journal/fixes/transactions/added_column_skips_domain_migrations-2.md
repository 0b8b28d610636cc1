# migrations-2: a REPEATABLE READ insert violated the domain of a column that was added after its snapshot

Found by independent test, migrations-2.

**Symptom.** The commit stored NULL in a column of a `NOT NULL` domain.

**Cause.** Only the domains of the snapshot's columns were compared, and the new column's default was bound in the snapshot.

**Fix.** The default of an added column is bound in the latest catalog. An insert gets 40001 if that column has a domain with any constraint.

**Test.** `SnapshotCatalogTest.refusesAnOutdatedChange`.

**Cost.** Such an insert also gets 40001 where the initial value would satisfy the domain.
