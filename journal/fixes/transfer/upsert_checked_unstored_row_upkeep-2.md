# upkeep-2: `import --upsert` checked a row that it would never store

Found by independent test, upkeep-2.

**Symptom.** A file with some of the columns failed a check such as `paid <= amount`, although each updated row satisfied it.

**Cause.** `INSERT ... ON CONFLICT` checks the proposed row, which has the defaults of the omitted columns. The command read stored values only for `NOT NULL` columns.

**Fix.** If a constraint or policy rejects a row, the command repeats the load with `MERGE`, which checks only what it stores. That replaces the case for `NOT NULL`.
`MERGE` is not the first attempt, because a concurrent insert of a key can fail it with 23505.

**Test.** `ImportFidelityTest.upsertsAFileThatOmitsAColumnOfACheck`, seen to fail first.

**Cost.** Such a file, and one with an invalid row, is merged twice; not measured.
