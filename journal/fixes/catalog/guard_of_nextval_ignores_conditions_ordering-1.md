# ordering-1: an outer condition did not restrict a query with `(SELECT nextval(...))`

Found by independent test, ordering-1. A regression of the fix of [volatile-2](sequence_order_in_subquery_volatile-2.md).

**Symptom.** `SELECT * FROM (SELECT (SELECT nextval('s')), id FROM t WHERE cost / weight >= 0) q WHERE id = 5` raised 22012 for another row, and a join in such a query ran whole.

**Cause.** `GuardedSequenceCalls` made the call depend on the count of all rows below the subquery, without the conditions and limits above it.

**Fix.** `nextval` gets that guard only in the ordered subqueries of [ordering-2](unread_subquery_before_setval_ordering-2.md), whose input has at most one row.

**Test.** `subquery_sequence_order.slt`. `known-issues/volatile-2_subquery_of_unread_branch.slt` shows what is open again.

**Cost.** In a statement of several rows, a subquery that no row reads skips a sequence value, as in release 0.3.0.
