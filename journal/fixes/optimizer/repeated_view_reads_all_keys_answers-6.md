# answers-6: two lookups in one view aggregated the whole table

Found by an independent tester (a model). Two correlated subqueries read one lane each of a view with a floating-point sum. On 3 million rows that moved 128 MB and
took 300 to 900 ms, where the released build moved 8 KB in 40 ms on one node. The answer was right.

**Cause.** It is the cost of optimizer-2. `RepeatedAggregates` evaluates the view once, so that both references see equal sums. Constant filters reached that evaluation,
but the keys of outer rows did not.

**Fix.** If all readers equate a grouping or partition key with one outer column, whose table is filtered by an equality with a constant, `SpoolKeyRestriction` puts a semi join
with that table below the aggregate. A semi join above it, tried in SQL, stayed there and still moved 1.2 MB in the test. Not sharing such views would lose rows again.

**Test.** `SingleEvaluationTest.restrictsRepeatedAggregateToOuterKeys` and `repeated_subplans.slt`.

**Cost.** A second scan of the outer table. Readers with different outer keys, or with outer rows that only a range or a join selects, still compute the view for all keys, in linear time.
