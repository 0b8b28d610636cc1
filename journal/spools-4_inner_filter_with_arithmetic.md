# A view's filter with arithmetic does not protect its division in a subquery

Found by an independent tester (a model).

**Symptom.** For a view with `cost / (weight - tare) AS rate ... WHERE weight - tare > 0`, a subquery whose only correlation is on `rate` raises
22012, also in 1ab9eb4e.

**Cause.** The filter can overflow, so it is lifted with the correlation. `Correlation.projectFailingOperands` then computes its operand and the
division below both.

**Fix.** Open, and none was tried.

**Test.** `known-issues/spools-4_inner_filter_with_arithmetic.slt`.

**Cost.** None.
