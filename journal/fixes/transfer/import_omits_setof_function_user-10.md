# user-10: `import` left out a function that returns `SETOF` a table

Found by independent test, user-10.

**Symptom.** Its views were missing too.

**Cause.** Functions were tried once, before the tables.

**Fix.** They are repeated together with the views.

**Test.** `ImportedMeaningTest.keepsAFunctionThatReturnsTheRowsOfATable`.

**Cost.** None.
