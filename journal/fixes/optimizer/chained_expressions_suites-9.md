# suites-9: planning of chained expressions was exponential

Found by an independent tester (a model). An aggregate over 24 chained `WITH` queries, each a `CASE` of the previous column, ignored its timeout and filled the heap.

**Cause.** `PushAggregateBelowJoin` inlined every projection into the aggregate's arguments. The existing test used an expression that can fail,
at which that rule stops.

**Fix.** All callers of `Expressions.substitute` were read. Three repeated it without a bound, and now stop at an expression that is not
`isSmall`: that rule, `KeyReduction` and `SubqueryNormalizer`. `substitute` also checks for cancellation.

**Test.** `ChainedExpressionTest`: 19 shapes over chains of 40 steps of three kinds. **Cost.** An argument of more than 200 nodes is not
aggregated below a further projection.
