# transit-5: one changed column cost functions that did not read it

Found by independent test, transit-5. A regression of the fix of [steward-5](function_reads_changed_column_steward-5.md).

**Symptom.** `import` left out a function for a table's name in a comment, a star over a `WITH` query, or another table's column of the same name.

**Cause.** The check compared the words of the text, and counted any star.

**Fix.** `ColumnUses` examines the parse tree. It ignores a column that another FROM item qualifies, and a star whose `FROM` does not have the table.

**Test.** `ImportedMeaningTest.keepsAFunctionThatUsesNoChangedColumn`.

**Cost.** Not measured. An unqualified name, and a star over the table itself, still count.
