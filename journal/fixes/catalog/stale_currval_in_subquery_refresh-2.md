# refresh-2: A subquery in an INSERT of one row reads an outdated currval

Found by independent test, refresh-2. Open, also in release 0.3.0. It remains after the fix of [volatile-2](sequence_order_in_subquery_volatile-2.md).

**Symptom.** `INSERT INTO t SELECT nextval('s'), (SELECT currval('s'))` stores 30 and 29, where PostgreSQL 15 stores 30 twice.
`RETURNING (SELECT currval('s'))` returns 29 too after `ON CONFLICT DO NOTHING` on two unique keys, or if `VALUES` has a subquery with `nextval` between two defaults that call it. A subquery with `nextval` is out of order in the same statements.

**Cause.** An uncorrelated subquery runs first unless `PlanBuilder.prepareResults` orders it. `SelectBinder` calls that only for an outermost select list that the client receives.
Why it does not order the subqueries of those `RETURNING` lists was not determined.

**Fix.** None was tried. `currval` without a subquery returns the right value.

**Test.** `known-issues/refresh-2_currval_in_insert_select.slt` and `refresh-2_currval_after_on_conflict.slt` are expected to fail.

**Cost.** None; the product is unchanged.
