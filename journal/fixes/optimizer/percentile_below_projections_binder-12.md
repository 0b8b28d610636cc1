# binder-12: a percentile with a condition on the outer row compared all pairs

Found by an independent tester (a model).

**Symptom.** `(SELECT percentile_disc(.5) WITHIN GROUP (ORDER BY p.x % p.w) FROM aa p WHERE p.w + 0 > 0 AND s.x > 9)` exceeded 5 s on 200,000 rows. 1ab9eb4e takes 0.11 s.

**Cause.** `ErrorDeferral` puts a second projection between the aggregate and its constant fraction. `PlanProperties` read only the upper one, so the aggregate counted as able to
fail, and the correlation could not pass it.

**Fix.** The check follows the fraction through all adjacent projections.

**Test.** `FailingExpressionPlanTest`.

**Cost.** None.
