# Two kinds of imported view gave other answers

Found by an independent tester (a model).

**Symptom.** A view with `FROM ONLY` of a partitioned table returned the partitions' rows. A view over a column with a collation sorted by code point.

**Cause.** `import` merges partitions and drops collations, and checked views only against columns whose type it had changed.

**Fix.** It leaves out both kinds of view, and says so.

**Test.** `DumpImportTest.leavesOutAViewThatDependsOnPartitionsOrACollation`.

**Cost.** A view that only prints such a column is left out too.
