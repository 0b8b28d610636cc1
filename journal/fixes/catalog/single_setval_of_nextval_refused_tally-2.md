# tally-2: `setval` of a `nextval` was refused for a single row

Found by independent test, tally-2. A regression of the fix of optimizer-3.

**Symptom.** `SELECT setval('s', nextval('s') + 99 * increment_by) FROM pg_sequences WHERE ...` raised 0A000.

**Cause.** The binder refused both calls unless it could prove a single row.

**Fix.** `SequenceRequests` refuses at run time, once a statement has repeated each of the two functions without the other between them. That also covers a computed name, which gave wrong values (optimizer-3b).

**Test.** `SequenceRoundTripTest.callsNextvalAndSetvalRowByRow`. The tester's script, which failed before, passes; the test was not run without the fix.

**Cost.** A refused statement has already made some of its calls. Since [closing-3](../catalog/setval_between_calls_of_nextval_closing-3.md), most such statements run row by row instead.
