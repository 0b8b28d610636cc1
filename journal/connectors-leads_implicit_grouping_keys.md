# A grouping key inside `BETWEEN` or an implicit cast was not recognized

Found by an independent tester (a model).

**Symptom.** Under `GROUPING SETS (n, n >= 5)`, `n BETWEEN 5 AND 10` had a value where PostgreSQL gives NULL. So had `date_trunc('month', day)` under
`ROLLUP (day, day::timestamptz)`.

**Cause.** Keys were matched against the terms of the text. PostgreSQL matches after it has expanded `BETWEEN` and added casts.

**Fix.** `ImplicitKeys` matches those parts too, except the casts for which PostgreSQL has an operator on mixed types.

The first fix refused such queries with `0A000`. Another tester showed that it also refused right answers and stored views (binder-6), and missed
casts to `numeric` (binder-7).

**Test.** `implicit_grouping_keys.slt`.

**Cost.** None.

**cursors-3, cursors-4.** A third tester showed that matching every cast gave XX000 for `||`, and wrong NULLs for casts that only Convoy adds, and for `NOT BETWEEN`.
Now only casts of integers, and of dates that are arguments, are matched.

**Open.** Other implicit parts are computed from their column, as the SQL standard has it: about 40 of that tester's 1,870 queries differ, and each did in 1ab9eb4e.
A full fix needs PostgreSQL's own catalog of operators. `known-issues/connectors-leads_implicit_text_cast.slt` shows one.
