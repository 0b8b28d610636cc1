# closing-3: one `setval` among the rows that call `nextval` runs out of order

Open. Found by independent test, closing-3.

**Symptom.** `CASE WHEN id = 3 THEN setval('q', 500) ELSE nextval('q') END` over five rows gives 501, 502, 500, 503 and 504, where PostgreSQL gives 1, 2, 500, 501 and 502.
Conversely, one row with two calls of `nextval` and then two of `setval` raises 0A000, a regression of the fix of tally-2.

**Cause** (read). Each branch runs for the whole batch. `SequenceRequests` sees the order of the calls, but not their rows.

**Fix.** None was tried. Evaluating such a projection row by row would replace both refusals.

**Test.** `known-issues/closing-3_setval_between_calls_of_nextval.slt`.
