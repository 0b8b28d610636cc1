# A failing argument beside an inner and an outer condition compared all pairs

Found by an independent tester (a model).

**Symptom.** `avg(p.cost / p.weight) ... WHERE p.lane = s.lane AND p.weight * 2 > 9 AND s.cost > 20` exceeded 5 s at 300,000 rows. 1ab9eb4e takes under
0.4 s.

**Cause.** Since the fix of connectors-2, `ErrorDeferral` saw only equalities and declined, although the outer condition widens the domain.

**Fix.** It also defers the errors if a condition on the outer row reads a column that no key reads. Since [binder-4](outer_condition_catches_errors_binder-4.md),
it does so only where that condition cannot filter the domain instead.

**Test.** `DocumentedBoundsTest` and `unreached_errors.slt`.

**Cost.** The query takes 0.15 s. The argument is now evaluated for unread keys too: where it fails for a million of those rows, a query with two rows per
key takes 0.7 s instead of 0.4 s.
