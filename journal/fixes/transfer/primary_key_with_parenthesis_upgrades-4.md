# A dumped primary key was cut at a parenthesis in a column name

Found by an independent tester (a model).

**Symptom.** `PRIMARY KEY ("weight (kg)")` became `(weight, kg)`. Usually the import failed; if those columns existed, `ON CONFLICT DO NOTHING`
dropped rows.

**Cause.** The pattern ended the list at the first closing parenthesis, also inside quotes.

**Fix.** The pattern skips quoted names.

**Test.** `DumpImportTest.readsAPrimaryKeyWithParenthesesInAColumnName`.

**Cost.** None.
