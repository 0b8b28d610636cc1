# volatile-1: `setval` runs although its subquery returns several rows

Found by the developer, in a comparison with PostgreSQL 15 around binding-2.

**Symptom.** `SELECT setval('s', (SELECT id FROM t))` raised 21000, but could have set the sequence to one of the ids. PostgreSQL leaves it unchanged.
So did correlated subqueries, a subquery in `WHERE`, `INSERT` and `UPDATE`.

**Cause.** A single join returns the matches of each batch at once, and raises 21000 only at the batch with the second match.

**Fix.** In a statement that calls `setval`, `CountedScalars` turns each scalar subquery that may return several rows into an aggregate with a count.
The value is read only after the count has been checked. Subqueries that call `setval` themselves are unchanged.
A `setval` that does not depend on the subquery can still run first: see [volatile-2](sequence_order_in_subquery_volatile-2.md).

**Cost.** Not measured. Such a subquery is read whole before it fails. Statements without `setval` keep their plans.

**Test.** `guarded_sequence_calls.slt`. Without the fix, statements of these forms were seen to change the sequence on a server; the file itself was not run without it.
