# A `CASE` with a subquery in `WHERE` did not guard a returned item

Found by an independent tester (a model).

**Symptom.** `SELECT rate FROM rates WHERE CASE WHEN weight > 0 AND rate > 3 THEN (SELECT ...) END > 0` raised 22012 for a view with `cost / weight AS
rate`. 1ab9eb4e answers it.

So did `WHERE weight = 0 OR rate IN (SELECT ...)` and the same with `EXISTS`, also in 1ab9eb4e.

**Cause.** The fix of bounds-1 keeps the subquery's guard, which reads the item and so held it below the filter. In `AND` and `OR`, the binder guarded
only a subquery that can fail itself.

**Fix.** `GuardedItems` counts the reads above such a filter as conditional, and computes the item again for the rows that pass. An operand of `AND` or
`OR` also gets a guard if its subquery reads a failing item.

**Test.** `unreached_errors.slt`.

**Cost.** The item is computed twice. Of 4,200 generated plans, four had an estimated cost of 4 to 13 times the earlier one; the one that was read had
the same joins, and differed in the estimate of the guarded column's distinct values.

**Join conditions.** `CASE WHEN s.weight > 0 THEN s.rate END > p.tare` failed too, as did a comparison with an uncorrelated subquery. Moving the item into a join
condition would restrict the join order and the keys of queries without an error. So only a last strict plan does that (`ConditionItems`). Of the generated joins that PostgreSQL
answers, 42% failed before and 8% do now. A real error in such a query costs one more run.

**What remains.** That plan cannot run after the first row. An item stays in place if it contains a subquery (`known-issues/spools-3_guarded_subquery_item.slt`). It does not
reach a join condition from a lateral subquery, `DISTINCT` or `UNION`, nor pass an outer join unless it is NULL for a row of NULLs. A subquery that reads an item of the outer row guards it only by the conditions outside that subquery.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
