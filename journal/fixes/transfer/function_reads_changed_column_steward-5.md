# steward-5: an imported policy read a changed column through a function

Found by independent test, steward-5.

**Symptom.** After `import --text email`, a policy whose function compared that `citext` column showed a row that PostgreSQL hides, and a view of such a function had another answer. The exit status was 0.

**Cause.** The functions were created before the changed columns were known, and only a message followed. Views and policies examined only their own text.

**Fix.** The changed columns are now determined first. A function is left out if it names such a table, and either names the column or may use one without its name (`ColumnUses`).
The existing rule for omitted functions then leaves out its callers. Leaving out every function that names the table would be simpler, but would cost the policies that read only a user's tenant.

**Test.** `ImportedMeaningTest.omitsTheCallersOfAFunctionThatUsesAChangedColumn`. Its six cases failed without the fix.

**Cost.** Such an import creates its types and functions twice. A function is also left out if it uses another table's column of that name. Not measured.
