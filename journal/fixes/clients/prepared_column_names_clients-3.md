# clients-3, transactions-2: a prepared `SELECT *` returns values under other names

Found by an independent tester (a model).

**Symptom.** After a schema change that kept the list of result types, drivers labelled the new columns with the old names.

**Cause.** `PreparedQuery` compared only types.

**Fix.** It compares the names too, as PostgreSQL does. It went in with the fix of history-2, whose double write it would have made more frequent. A
Describe of `FETCH` or `EXECUTE` replaces the recorded columns, because a cursor's name can be reused.

**Test.** `StatementOutcomeTest.refusesAPreparedQueryWhoseColumnsHaveOtherNames`.

**Cost.** After a column is renamed, a client that does not prepare again gets 0A000, as from PostgreSQL.
