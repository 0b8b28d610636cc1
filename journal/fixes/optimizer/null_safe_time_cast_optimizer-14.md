# optimizer-14: A null-safe equality matched an infinite timestamp with NULL

Found by independent test, optimizer-14.

**Symptom.** `a::time = b OR (a IS NULL AND b IS NULL)` held for an infinite `a` and a NULL `b`.

**Cause.** The rewrite to `IS NOT DISTINCT FROM` assumed that a cast is NULL only for NULL.

**Fix.** It asks `Nullability.canProduceNull`, which now holds the one exception.

**Test.** `rare_values.slt`.

**Cost.** Not measured. No format changes.
