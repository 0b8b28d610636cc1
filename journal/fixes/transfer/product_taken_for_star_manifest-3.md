# manifest-3: `restore --table` took a product for a `*` target

Found by independent test, manifest-3.

**Symptom.** A materialized view with `sum(a) * sum(b)` was refused after its table had gained a column.

**Cause.** A regular expression searched the text, including its literals.

**Fix.** `PositionalReads` searches the parse tree, and ignores the `*` of a plain `EXISTS`.

**Open.** By reading, `DefinitionRestorer.KEY_NAME` also matches in a literal: a default with the text `, CONSTRAINT "zz" PRIMARY KEY (x)` loses the name if a relation `zz` exists (status 3). It has no test, and no fix was tried.

**Test.** `PositionalReadsTest`, `RestorableBackupTest.refusesAMaterializedViewWhoseStarHasOtherColumns`.

**Cost.** One more parse for each materialized view; not measured.
