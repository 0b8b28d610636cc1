# dialect-4: pg_depend was empty, and pg_settings had no units

Found by an independent tester (a model).

**Symptom.** The usual query for a table's dependent views returned none. `setting::integer` failed for a timeout, whose text was `5s`.

**Cause.** `pg_depend` and `pg_rewrite` were empty tables, and `pg_settings` held the text of `SHOW`.

**Fix.** `DependencyTables` lists each view's rule and the relations that it reads. Timeouts are given in `ms`.

Open: a view is stored as text with the names of its relations, so `pg_depend` has no row for a column. `pg_proc` lacks the built-in functions, many
of which are templates without a list of signatures.

**Test.** `catalog_dependencies.slt`; `known-issues/dialect-4_column_dependencies.slt`.

**Cost.** A program that parsed a unit from `pg_settings.setting` must use `current_setting`.
