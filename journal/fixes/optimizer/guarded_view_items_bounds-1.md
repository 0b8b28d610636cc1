# bounds-1: `CASE` and `FILTER` did not guard a view's failing item

Found by an independent tester (a model).

**Symptom.** For a view with `cost / weight AS rate`, `CASE WHEN weight > 0 THEN rate END` raised 22012 beside a subquery, a window, `DISTINCT ON` or a set-returning function.
So did `rate` in a guarded subquery, and under the `FILTER` of a window aggregate or in the sort key of a filtered aggregate.

**Cause.** The item moved only into the projection or aggregate directly above it. Any item of the form `CASE ... ELSE NULL` also counted as guarded already.

**Fix.** `GuardedItems` follows an item through all nodes that pass it on, and moves it if every reader is conditional. An argument counts as guarded only by its own filter.
Predicate pushdown used to remove the guard of a subquery that cannot fail itself; it now keeps it until the item has moved.

**Test.** `conditional_evaluation.slt`. The tester's generator of nested derived tables gave PostgreSQL's answer for 2,592 of 2,592 queries.

**Cost.** The item is computed once per reader, and its operands pass through windows and joins instead of its value. The freight plans are unchanged.
As before, a volatile item, or one of more than 200 nodes, stays where it is.
