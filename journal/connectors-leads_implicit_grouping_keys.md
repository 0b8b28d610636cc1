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
