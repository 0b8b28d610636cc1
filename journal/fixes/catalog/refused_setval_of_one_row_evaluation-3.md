# evaluation-3: `setval` was refused in statements that 0.3.0 answered

Found by the developer. A regression of the [rule for `setval`](../../decisions/catalog/positions_of_setval.md).

**Symptom.** `SELECT (SELECT setval('s', max(id)) FROM t), nextval('s')`, a `CASE` with `setval` in a subquery and in another branch, and a `UNION ALL` of single calls under `LIMIT 500` raised 0A000.

**Cause.** The order of a subquery among the other calls depended on the plan, and a limit was known to read its whole input only if that had one row.

**Fix.** `SetvalPositions` accepts the subqueries that the fix of [volatile-2](sequence_order_in_subquery_volatile-2.md) orders, and a limit above the row count of a union of single rows.

**What failed.** Accepting one row with `setval` in a cross join: if the other input is empty, Convoy and PostgreSQL each make the call in some plans, and not in the same ones.
That stays refused, and so do conditions, `IN`, `ON CONFLICT`, and an uncorrelated subquery inside a correlated one, which must run once if any outer row reaches it.

**Test.** `subquery_sequence_order.slt`, which failed without the fix.

**Cost.** If the subqueries of one row call `setval` twice in a row and `nextval` twice in a row for one sequence, `SequenceRequests` still raises 0A000, now after the earlier calls.
