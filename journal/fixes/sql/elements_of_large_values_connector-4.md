# connector-4: Queries over large JSON and array values filled the heap

Found by independent test, connector-4.

**Symptom.** Twelve sessions that expanded stored JSON arrays of 4 MB, or cast such a text to `integer[]`, ended a node of 1 GB.

**Cause.** These operations built an object for each element without a reservation. So did the updates of `jsonb`, casts between arrays, `parse_ident`,
names of objects, templates of `to_char` and `to_date`, and patterns. The boxed copy of a wide argument was not reserved either.

**Fix.**

- The set functions, paths and lengths of JSON, both `strip_nulls` functions and the text of arrays stream their elements.
- `WorkingMemory` holds a reservation for the duration of one operation: array input (also of `COPY`) and casts, updates of `jsonb`, and the boxed arguments of a function or an expansion.
- Templates, patterns and `parse_ident` reserve by their length. A name of an object keeps at most four identifiers.

**Tried.** `ExpandOperator` first kept its reservation until the end of the query. A recursion that expanded one document in each iteration then failed with 53200.

**Test.** `LargeValueTest`, of which the seven tests of memory failed first, and `WideValueTest.releasesAnExpandedValueAfterEachIteration`, which failed with that first attempt.
No test covers the budget of `COPY`. On a node of 1 GB, twelve sessions ran each of 54 statements on values of up to 40 MB: they got answers, 53200 or their timeout.

**Cost.** Concurrent statements on values of megabytes get 53200 earlier: with the `jsonb` case of the reproduction, nearly all of twelve sessions do.
Ten expressions over 200,000 small values took between 18% less and 26% more time, the most for a cast of text to `integer[]` (best of 7 runs on a busy machine).
A `json` text over 64 kB is read twice for an expansion, so that its errors still precede its first row.
