# A grouping key inside `BETWEEN` or an implicit cast was not recognized

Found by an independent tester (a model).

**Symptom.** Under `GROUPING SETS (n, n >= 5)`, `n BETWEEN 5 AND 10` had a value where PostgreSQL gives NULL. So had `date_trunc('month', day)` under
`ROLLUP (day, day::timestamptz)`.

**Cause.** Keys are matched against the terms of the text. PostgreSQL matches after it has expanded `BETWEEN` and added casts.

**Fix.** Such a query gets `0A000`. Matching the expanded form was rejected: Convoy adds casts where PostgreSQL has operators for mixed types, and
represents `IS DISTINCT FROM` the other way round, so other queries would have become wrong.

**Test.** `implicit_grouping_keys.slt`; its three refusals failed before.

**Cost.** A few such queries with mixed types had PostgreSQL's answer, and are refused too.
