# runbook-7: an imported policy or function with `ONLY` saw the rows of all partitions

Found by independent test, runbook-7.

**Symptom.** A policy showed a row that PostgreSQL hides.

**Cause.** Policies were not checked for `ONLY`, and a body's closing `$$` counted as part of the table's name.

**Fix.** Both are left out, as views are.

**Test.** `ImportedMeaningTest.keepsNoPolicyOrFunctionThatReadsOnlyAParent`.

**Cost.** None.
