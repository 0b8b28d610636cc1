# The schema of a type, function or operator was ignored

Found by an independent tester (a model).

**Symptom.** `import` took a dump's domain `oracle.date` for `date`, and dropped the time of day. Views over `oracle.substr` or `OPERATOR(oracle./)`
were created over the built-in ones, and gave other answers.

**Cause.** The parser dropped the schema of every name but a relation's.

**Fix.** A statement that names such an object, or a collation, outside `pg_catalog` and `information_schema` gets 42883 or 42704. `import` then makes
the column `text` and leaves out the view, and prints both. Stored views and defaults are parsed as before, because a release may have accepted them,
and `restore` replaces their schemas by `pg_catalog`.

**Test.** `SchemaQualifiersTest`, `IncompleteRestoreTest`, `DumpImportTest.replacesNoObjectOfTheDumpByABuiltInOne`.

**Cost.** One more walk over each parse tree. A program that wrote `public.upper(x)` must drop the schema. PostgreSQL reports a schema that does not
exist as 3F000.
