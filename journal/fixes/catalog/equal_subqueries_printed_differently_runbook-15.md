# runbook-15: a view's equal subqueries were printed differently

Found by independent test, runbook-15.

**Symptom.** After renames, a restored view with a subquery under `ROLLUP` had another answer. Views with `GROUP BY` or `DISTINCT` on a subquery were left out.

**Cause.** Each FROM item chose its alias, the names of its added columns and its way of rewriting alone, by the spelling of its own references. The subqueries then no longer matched.

**Fix.** In a query with `GROUP` or `DISTINCT`, the items of one relation with the same alias and position decide together, and share their new names.

Not covered: the aliases that the expansion of `*` over a join adds, and two subqueries of which one names the table's schema while the other has the table's name as a bare word. Neither was reproduced.

**Test.** `ViewMeaningTest.printsEqualSubqueriesAlike`.

**Cost.** A printed definition may have column aliases or a subquery in more places. Not measured.
