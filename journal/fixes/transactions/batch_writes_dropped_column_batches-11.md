# batches-11: a later UPDATE of a batch wrote a column that a migration had removed

Found by independent test, batches-11.

**Symptom.** The batch committed, and the value was nowhere.

**Cause.** Only the first statement of each write set was compared with the latest catalog.

**Fix.** If the catalog has changed since the snapshot, each member is checked. With an outdated member the statements run singly, so that it gets its own 40001.

**Test.** `SnapshotCatalogTest.checksEachStatementOfABatch`.

**Cost.** After any concurrent schema change, each statement of a `REPEATABLE READ` batch is bound once more. Not measured.
