# design-4: a partial index that reads the labels of an enum lacked rows after ALTER TYPE

Found by independent test, design-4.

**Symptom.** `status::text LIKE 'open%'` selected other rows after `RENAME VALUE`.

**Cause.** Nothing recorded that a predicate depends on labels.

**Fix.** `ALTER TYPE` binds each predicate before and after the change, and raises 2BP01 if a folded constant differs or an operation converts labels. `CREATE INDEX` locks the enums against it. Refusing the index, as PostgreSQL does, would leave existing indexes wrong and make their backups fail to restore.

**Test.** `DefinitionMeaningTest.keepsTheLabelsThatAPredicateReads`.

**Cost.** Such an index must be dropped for the change.
