# closing-3: one `setval` among the rows that call `nextval` ran out of order

Found by independent test, closing-3.

**Symptom.** `CASE WHEN id = 3 THEN setval('q', 500) ELSE nextval('q') END` over five rows gave 501, 502, 500, 503 and 504, where PostgreSQL gives 1, 2, 500, 501 and 502.
Conversely, one row with two calls of `nextval` and then two of `setval` raised 0A000, a regression of the fix of tally-2.

**Cause.** Each branch ran for the whole batch. `SequenceRequests` sees the order of the calls, but not their rows.

**Fix.** `SequencePipeline` recognizes a plan whose calls, including a `setval`, are all in one chain of projections, filters, set-returning functions and `VALUES`.
The operators with calls then take one row at a time, and the refusal does not apply. It remains for other plans,
where `SequenceOrder` now also refuses a `setval` in a branch beside `nextval`, if both may run for several rows.

**Test.** `setval_order.slt`, and `callsNextvalAndSetvalRowByRow` and `continuesFromADeferredSetval` of `SequenceRoundTripTest`, which expected the refusal before. These, and two cases of `refusesCallsThatCannotRunRowByRow`, failed without the fix.

**Cost.** One pass over the plan of each query, and batches of one row in such a statement. Not measured.
