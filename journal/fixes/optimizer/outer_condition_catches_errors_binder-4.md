# binder-4: a condition on the outer row made an equality correlation catch the errors of unread rows

Found by an independent tester (a model).

**Symptom.** `(SELECT max(p.v::date) FROM ev p WHERE p.x = s.x AND s.kind = 'date')` was 20 to 60 times slower than in 1ab9eb4e, if the unread rows held other text.

**Cause.** The fix of [spools-9](outer_and_inner_condition_spools-9.md) deferred the errors of this shape, so each unread row threw an exception.

**Fix.** `SubqueryNormalizer` moves the condition from the subquery to its join. It then filters the domain without adding columns to it, and the join with the domain removes the
unread rows. The plan of 1ab9eb4e was no option: its domain has a binding for each value of `s.cost` in `s.cost > 20`, so it compares all pairs.

On 2 million rows and three cores of a loaded machine, the query takes 0.12 to 0.2 s instead of over 5 s.

**Test.** `FailingExpressionPlanTest` and `protecting_conditions.slt`.

**Cost.** The domain reads the outer rows once more, as it does without the condition.

**What remains.** Errors are [still caught](many_unread_errors_spools-10.md) beside a range, if a key's outer operand is no column, and in a nested subquery. The first version also
moved the condition of a nested subquery, which raised the estimated cost of an enclosing range aggregate about 2,000 times.
