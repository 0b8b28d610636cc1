# A view's filter with arithmetic did not protect its division in a subquery

Found by an independent tester (a model).

**Symptom.** For a view with `cost / (weight - tare) AS rate ... WHERE weight - tare > 0`, a subquery whose only correlation is on `rate` raised
22012, also in 1ab9eb4e.

**Cause.** The filter can overflow, so it is lifted with the correlation. `Correlation.projectFailingOperands` then computed its operand and the
division below both.

**Fix.** An inner operand is NULL for the rows that another conjunct on the inner row rejects without an error. The guard catches errors, so it adds none.
`EXISTS` may decide such a conjunct by its extreme values instead; it then keeps that guard as a filter.

Guarding by the residual conjuncts alone failed, because `weight - tare > 0` counts as a range with a constant bound. Leaving an operand that can only
overflow to the strict plan failed too: that plan does not look into a view's items.

**Test.** `unreached_errors.slt`. Of 4,466 generated subqueries over six such views, none fails where PostgreSQL answers; about half did.

**Cost.** The filter is evaluated once more for each failing operand.
