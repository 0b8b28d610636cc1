# A filter on a column of NULLs failed with XX000

Found by an independent tester (a model).

**Symptom.** `WHERE reason = 'lost' GROUP BY lane` failed if the statistics of `reason` held only NULLs and `lane` was skewed. Other queries got
`rows=NaN` and a bad plan.

**Cause.** The selectivity was 0, for which the estimate of a skewed column's distinct values was 0 times infinity.

**Fix.** An empty sample has no values. A row count or a value count that is NaN for another reason now gets a default, so that no estimate fails a
query.

**Test.** `sqllogic/null_statistics.slt`.

**Cost.** None.
