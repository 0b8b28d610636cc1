# ordering-2: the order of subqueries was enforced where PostgreSQL has another

Found by independent test, ordering-2. A regression of the fixes of [volatile-2](sequence_order_in_subquery_volatile-2.md) and [evaluation-3](refused_setval_of_one_row_evaluation-3.md).

**Symptom.** `SELECT b FROM (SELECT (SELECT id FROM t) a, setval('s', 5) b) q` raised 21000. Under `ORDER BY`, or beside a `WITH` query, subqueries changed their order. Nested calls of `setval` were accepted in a wrong order.

**Cause.** Every query level ordered its subqueries, although only the outermost one is sure to read them. Three classes each decided from the plan's shape whether a subquery was ordered, and disagreed.

**Fix.** `PlanBuilder.prepareResults` alone decides, and the others read `orderedSubqueryResults`. It applies to the outermost select list without `ORDER BY`, to written values and to `RETURNING`, for at most one row.
It orders no subquery unless each one with a call is scalar, uncorrelated and has its calls in one operator, and none reads a `WITH` query. With `setval`, no call may be nested, and `FROM` may read no `WITH` query.
All other forms have their earlier plans and refusals.

**Test.** `subquery_sequence_order.slt`. The results under `ORDER BY` and beside a `WITH` query depend on the plan, the former in PostgreSQL too, and have no test.
`known-issues/volatile-2_nested_subquery_order.slt` and `volatile-2_setval_after_failed_subquery.slt` show what is open again.
`setval_order.slt` expected 0A000 for `SELECT setval('s', 100), (SELECT nextval('s'))`, which evaluation-3 answers as PostgreSQL does; it now nests that subquery.

**Cost.** Not measured.
