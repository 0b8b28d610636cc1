# binding-1: a sequence call in an argument ran before the earlier calls of its row

Found by an independent test, binding-1.

**Symptom.** In `SELECT nextval('s'), setval('s', nextval('s') + 9)`, the first value lay inside the reserved block. `format_id(currval('s'))` after `nextval('s')` read the previous value.

**Cause.** A volatile argument of an inlined function is computed once, in a projection below the operator that reads it.

**Fix.** `PlanBuilder.computeEarlierCalls` first computes the earlier sequence calls of the same expression, select list, row or `RETURNING` list.

**Test.** `setval_order.slt`. Its new statements gave other results on the previous build.

**Cost.** One more projection in such statements. Not measured.
