# apps-2, apps-6: conjuncts above a view's filter with a scalar subquery

Found by an independent tester (a model).

**Symptom.** `rate > 5` raised 22012, where `rate` divides in a view below one that excludes the zero divisors by a scalar subquery (apps-2). `cost /
weight > 9 OR claim = 7` above such a filter no longer reduced an outer join, and took 2.9 s instead of 0.02 s (apps-6).

**Cause.** `rate > 5`, and the NULL tests of [swaps-1](outer_join_below_scalar_filter_swaps-1.md), cannot fail by themselves, so they moved below the
filter. Those tests were derived for one column at a time.

**Fix.** A conjunct that reads a failing item stays above the subquery. It must also stay out of the join's condition, from which the next pass moved
it down; two attempts missed that. A conjunct that rejects only a row of NULLs gives a disjunction of NULL tests.

**Test.** `guarded_view_items.slt`, `ProtectedConjunctTest`.

**Cost.** A condition on such an item no longer reduces the rows that are compared with the subquery's value.
