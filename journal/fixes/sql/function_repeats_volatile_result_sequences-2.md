# sequences-2: a function returned the same `nextval` for all rows

Found by the developer, in a comparison with PostgreSQL 15 around closing-3.

**Symptom.** With the body `SELECT prefix || nextval('s') FROM depots WHERE id = 1`, `SELECT f() FROM t` returned one label for every row. `random()` repeated too.

**Cause.** A body that is a query becomes a subquery, which runs once unless an argument correlates it. The refusal of volatile bodies read only their plan, which does not yet have the select list.

**Fix.** `VolatileSubqueries` moves a scalar function's volatile result to the caller, and leaves the rest of the body in the subquery. The calls then follow the caller's rows and branches.
A set-returning function in a select list gets a correlation with the caller's row.
Extending the refusal was rejected, since such a function was right for a single row.

**Test.** `function_sequence_calls.slt`, which failed without the fix.

**Cost.** One evaluation for each row in place of one in all. Not measured.
