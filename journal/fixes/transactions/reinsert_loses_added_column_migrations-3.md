# migrations-3: deleting and reinserting rows overwrote the values of a column that was added since they were read

Found by independent test, migrations-3.

**Symptom.** After `ADD channel DEFAULT 'legacy'` and a new default, a reinserted row had the new default. After `DROP a, ADD c`, its values moved to other columns.

**Cause.** The check required changed rows, but an initial value changes no row version.

**Fix.** The delete gets 40001 unless the columns that were read keep their positions, and each new one is NULL in old and new rows.

**Test.** `SnapshotCatalogTest.refusesADeleteOfRowsThatWereReadWithOtherColumns`.

**Cost.** A transaction that has read a table and deletes from it gets 40001 after each concurrent `ADD COLUMN` with a default or domain.
