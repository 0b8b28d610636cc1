# bounds-4: an OR of equalities compared all pairs if an operand could fail

Open. Found by an independent tester (a model).

**Symptom.** `JOIN p ON p.id = s.id OR p.id = s.id + 1`, the same with `s.reference::int`, and a subquery on `p.id IN (s.id - 1, s.id + 1)` exceeded 5 s at 100,000 rows.

**Cause.** Only an OR that cannot fail was split into one join per equality, because a key is also computed for the rows that an earlier equality accepts.

**Tried and undone.** Commit c6dd3769 split such an OR, speculated its error, and hid it in the strict plan. Another tester found two queries that then failed, although they had been answered:
the strict plan missed an OR that only simplification produces (spools-5), and a result that had begun could not be retried (spools-6). An error is worse than a slow answer, so the commit was reverted.

**Tests.** `known-issues/bounds-4_disjunction_with_arithmetic.slt` shows the bug. `lookups.slt` has the answers that a fix must keep.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
