# manifest-3: `restore --table` took a product for a `*` target

Found by independent test, manifest-3.

**Symptom.** A materialized view with `sum(a) * sum(b)` was refused after its table had gained a column.

**Cause.** A regular expression searched the text, including its literals.

**Fix.** `PositionalReads` searches the parse tree, and ignores the `*` of a plain `EXISTS`.

A second expression removed `CONSTRAINT "zz"` from a literal that had the text of a primary key. `TableDefinition` now splits a table's definition into its elements, by tokens,
because the parser may refuse a default of an earlier release.

**Test.** `PositionalReadsTest`, `RestorableBackupTest.refusesAMaterializedViewWhoseStarHasOtherColumns`, and `keepsTheTextOfAKeyInALiteral`, which was seen to fail first.

**Cost.** One more parse for each materialized view; not measured.
