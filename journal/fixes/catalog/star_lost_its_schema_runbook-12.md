# runbook-12: `public.t.*` in a view was printed as `t.*`

Found by independent test, runbook-12.

**Symptom.** An inner alias `t` captured the name, so the restored view had other rows.

**Cause.** The rewrite of a view for current names replaced every `*` reference, also of an unchanged table. New views show it too, with a whole row such as `public.t.*::text`.

**Fix.** A `*` reference follows the rule of a column reference: it changes only if its columns, alias or schema do.

**Test.** `ViewMeaningTest.keepsTheSchemaOfAStarBelowAnAliasWithItsTableName`.

**Cost.** None.
