# A failing argument beside an inner and an outer condition compares all pairs

Found by an independent tester (a model).

**Symptom.** `avg(p.cost / p.weight) ... WHERE p.lane = s.lane AND p.weight * 2 > 9 AND s.cost > 20` exceeds 5 s at 300,000 rows. 1ab9eb4e takes under
0.4 s.

**Cause.** Since the fix of connectors-2, `ErrorDeferral.needsRangeJoin` sees only equalities and declines, although the outer condition widens the
domain.

**Fix.** Open, and none was tried.

**Test.** `known-issues/spools-9_outer_and_inner_condition.slt`.

**Cost.** None.
