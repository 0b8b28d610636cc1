# optimizer-2, suspicions-4, suspicions-5: an aggregate was evaluated twice with different results

Found by an independent tester (a model). `ORDER BY avg(float) LIMIT 1` in a correlated subquery returned NULL for up to half of the outer rows, `DISTINCT ON`
omitted rows, `WHERE count >= 3` returned smaller counts, and a view that was named twice did not equal its own maximum.

**Cause.** Eight rewrites copy a subquery's input. Their test `RangeJoins.isRepeatable` accepted every aggregate, although a floating-point
sum or an unordered `array_agg` depends on the order in which rows arrive. A view is expanded once per reference.

**Fix.**

- `isRepeatable` uses `Determinism`, on the copied input only. That alone is correct, but compares all pairs.
- So `AggregateSpooling` lifts the equalities out of such an aggregate and stores it, and `JoinsToSubqueries` stores its inner input.
  The rewrites then copy only a `SpoolScan`, and keep their bounds.
- `RepeatedAggregates` stores equal aggregations of one bound plan once. It compares copies with canonical column ids, so it also finds a
  derived table that is written twice. If the stored input raises an error that a reader's filter would have prevented, a strict plan
  separates the aggregations again. Windows, `LIMIT` and `DISTINCT ON` whose order has ties are shared in the same way.

An exact floating-point sum was rejected without trying it: it would not help `array_agg`, and slows every sum.

**Test.** `SingleEvaluationTest` counts the scans below the aggregate in the plans of ten shapes; the wrong rows themselves depend on a race.
With these three changes disabled, `RandomQueryTest` reaches its limit of 12 differences.

**Cost.** A stored aggregate is computed for all keys, not only for those of the outer rows. One that can fail, or whose correlation is no
equality, is not stored, and its subquery compares all pairs of a key.
