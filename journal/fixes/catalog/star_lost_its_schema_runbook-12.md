# runbook-12: `public.t.*` in a view was printed as `t.*`

Found by independent test, runbook-12.

**Symptom.** An inner alias `t` captured the name, so the restored view had other rows.

**Cause.** The rewrite of a view for current names replaced every `*` reference, also of an unchanged table. New views show it too, with a whole row such as `public.t.*::text`.

**Fix.** A `*` reference follows the rule of a column reference: it changes only if its columns, alias or schema do.
A table that needs an alias was captured in the same way if the query also had its name as a whole row. It now gets a new alias, and so does that reference, unless a visible column has the name.
The columns of most set-returning functions are unknown there, and are assumed to have other names.

**Test.** `ViewMeaningTest.keepsTheSchemaOfAStarBelowAnAliasWithItsTableName` and `renamesAWholeRowWhoseTableAnInnerAliasWouldHide`.

**Cost.** None.
