# rename-2: a function took the columns of a later table with the name of its result table

Found by independent test, rename-2.

**Symptom.** After the result table was renamed and its name reused, the function's columns were mislabeled.

**Cause.** The result table is stored as a name, also for a body that does not read it.

**Fix.** A call takes the current columns only if the body has that name, and so follows the same table. Any other function keeps its copy of the columns.

**Test.** `StoredTextTest.keepsTheColumnsOfAFunctionWhoseBodyDoesNotReadItsResultTable`.

**Cost.** Binding a call tokenizes the body once more (not measured). A body that reads the table only through a view or function does not follow its migrations.
