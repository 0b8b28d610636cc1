# optimizer-10: after an unread error, each level of nested `IN` doubled the plan

Found by independent test, optimizer-10.

**Symptom.** Twelve levels over four rows exhausted the heap.

**Cause.** With error columns, a mark join and the summary of its errors each had a copy of the subquery.

**Fix.** Only the two innermost levels do. Above them, the summary also computes the mark.

**Test.** `unread_error_classes.slt`.

**Cost.** An outer level compares all pairs of rows that its correlation leaves, in the second execution only. Not measured.
