# binding-3: the subquery of a function returned one `nextval` for all rows

Found by an independent test, binding-3. It is a remainder of sequences-2.

**Symptom.** With the body `RETURN (SELECT prefix || nextval('s') FROM depots WHERE id = 1)`, an `UPDATE` stored one label in every row. `gen_random_uuid()` and `ORDER BY random()` repeated too.

**Cause.** The fix of sequences-2 covered the select list of a query body. A subquery in an expression body became an uncorrelated subquery of the caller.

**Fix.** `VolatileSubqueries` treats every subquery that a bound body leaves to its caller. A volatile result moves to the caller, and any other volatile call reads a value of the caller's row.
A function in `FROM` also reads its unused arguments. An uncorrelated volatile subquery below a query of several rows in the body raises 0A000, since it would run for each of them.

**Test.** `function_sequence_calls.slt`. Its new queries gave other results on the previous build.

**Cost.** One evaluation for each call in place of one in all. Not measured.
