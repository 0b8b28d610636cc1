# runner-3: a lookup by `clock_timestamp()` in a function compared all pairs

Found by independent test, runner-3. A regression of the fix of [binding-3](subquery_of_function_runs_once_binding-3.md).

**Symptom.** 200,000 calls of a function that finds the current one of 5,000 tariffs exceeded 30 s. Release 0.3.0 took 0.9 s.

**Cause.** Each call got its own evaluation of every volatile subquery, also of one that only reads the clock.

**Fix.** The calls of a statement share that reading, as before. A subquery with `random()` or `nextval` still runs for each call, as in PostgreSQL.

**Test.** `sequence_calls_of_one_row.slt`; seen to time out without the fix.

**Cost.** None.
