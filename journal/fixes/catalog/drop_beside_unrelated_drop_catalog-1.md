# catalog-1: catalog-1: a `REPEATABLE READ` drop conflicted with that of an unrelated table

Found by independent test, catalog-1.

**Symptom.** Each `DROP` gave 40001 once any table had been dropped or renamed. A regression of the fix of migrations-1.

**Cause.** The search for dependent policies looked up every table by its name, and each lookup is compared with the latest catalog.

**Fix.** It lists the members of the schemas.

**Test.** `UnrelatedChangeTest.dropsATableAfterAnotherWasDropped`.

**Cost.** None.
