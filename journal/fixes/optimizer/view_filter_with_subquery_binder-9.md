# binder-9: a view's filter with a scalar subquery did not protect its division

Found by an independent tester (a model).

**Symptom.** `SELECT count(*) FROM (SELECT x / w r FROM t WHERE w > (SELECT min(w) FROM t)) p WHERE r > 5` failed with `22012`, as in 1ab9eb4e. PostgreSQL answers.

**Cause.** The comparison becomes the condition of a join with the subquery, and `x / w > 5` was pushed below that join.

**Fix.** In `JoinPushdown`, a conjunct with a division or cast that follows a condition on an uncorrelated scalar subquery stays above it. A copy that passes the
failing rows is pushed down instead, so the conjunct still protects the expressions below.

**Test.** `protecting_conditions.slt`.

**Cost.** The conjunct runs twice on the rows that pass: 0.03 to 0.05 s instead of 0.02 to 0.03 s on 2 million rows and three cores of a loaded machine. Each failing row costs an exception.

**What remains.** The same view inside another subquery (`known-issues/binder-9_view_filter_inside_subquery.slt`). The first version covered it, but the conjunct
then lies directly below the correlation, and 4 of 2,680 generated queries got plans with 8 to 1,900 times the estimated cost. A conjunct on several tables
is still pushed down too, since it may be the key of their join.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
