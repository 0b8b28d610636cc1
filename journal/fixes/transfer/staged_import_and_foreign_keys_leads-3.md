# leads-3: a large dump lost the rows with a known foreign key value

Found by independent test, leads-3.

**Symptom.** Half of the rows of a dump with `ON CONFLICT DO NOTHING` were dropped, with exit status 0.

**Cause.** The staged load replaces that clause by `NOT EXISTS`, on the columns of all constraints.

**Fix.** `TableKeys` reads the primary key alone. With another unique key, or a primary key that the dump does not supply, the load uses `ON CONFLICT DO NOTHING` itself.

**Test.** `StagedDumpTest.skipsRowsByEachUniqueKeyAndByNoForeignKey`.

**Cost.** Such a load keeps its keys in memory, and can fail with 53200. Not measured.
