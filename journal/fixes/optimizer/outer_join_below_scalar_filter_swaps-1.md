# A protected division no longer reduced an outer join

Found by an independent tester (a model).

**Symptom.** Since the fix of binder-9, `cost / weight > 5` above a view with an outer join and a scalar subquery took over 10 s instead of 0.16 s.

**Cause.** Only a copy that cannot fail was pushed down, and that is not known to reject NULLs.

**Fix.** The NULL tests that the condition implies are pushed down too.

The manual had also promised this protection within one `WHERE`, where the order of conjuncts has always been unspecified (swaps-3). Only that
sentence was changed; such a query can still fail where PostgreSQL answers.

**Test.** `ProtectedConjunctTest`; `known-issues/swaps-1_division_in_the_same_filter.slt` for swaps-3.

**Cost.** One NULL test for each column.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
