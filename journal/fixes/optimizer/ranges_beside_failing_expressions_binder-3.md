# binder-3: four range correlations compare all pairs of a key

Found by an independent tester (a model).

**Symptom.** Each exceeds 5 s on 200,000 rows with 4 keys, as in 1ab9eb4e:

- `EXISTS (... p.x > s.id AND p.t::int > 9)`
- `count(*) ... p.id < s.id AND s.x * 2 > 5`
- `count(*) ... p.x / p.w < s.x`
- `count(*) ... p.x < s.x AND p.r IN (SELECT ...)`, where `r` is a view's `id * 2`

**Cause.** By reading: an expression that can fail must not run on rows that the correlation excludes, which rules out a range join. `ErrorDeferral` lifts that restriction only for
arguments and for conjuncts on the inner row alone, directly below an aggregate.

**Fix.** Open, and none was tried, since each shape needs its own rule for which errors are raised. `EXISTS` stops at its first match, so aggregated errors would fail queries
that succeed now. The outer condition must not fail without an inner row. A row whose operand fails has no position in a range.

**Test.** `known-issues/binder-3_*.slt`.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
