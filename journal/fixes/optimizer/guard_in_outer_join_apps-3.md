# apps-3: a conjunct of an outer join did not protect a view's division

Found by an independent tester (a model).

**Symptom.** `LEFT JOIN ... ON l.id = r.id AND r.weight > 0 AND r.rate > l.max_rate` raised 22012.

**Cause.** `ConditionItems` took every conjunct's reads as unconditional. That suits an inner join, which moves the guard below the division.

**Fix.** In a strict plan, the later conjuncts of an outer join compute the item themselves. An equality does not, because it may be a key.

**Test.** `guarded_view_items.slt`.

**Cost.** Such a query runs twice, and [still fails](case_filter_with_subquery_spools-3.md) once its result has begun.
