# batches-2: after a conflict, a MERGE that inserts other keys mixed two snapshots

Found by independent test, batches-2.

**Symptom.** Of 40 source rows that one commit had inserted, 9 were updated and 31 inserted again under their new keys.

**Cause.** A local plan keeps the rows that shards have accepted, because they are locked. An inserted row locks its own key, not the key whose absence selected its clause.

**Fix.** A `MERGE` keeps its keys only if each `INSERT` clause stores the expressions that `ON` compares with the primary key. Any other runs again as a whole.

**Test.** `ConcurrentKeyTest.mergesInOneSnapshotIfItInsertsOtherKeys`.

**Cost.** Such a `MERGE` rewrites the index rows of its updates, and repeats all rows after a conflict. Not measured.
