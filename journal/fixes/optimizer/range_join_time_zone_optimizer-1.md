# optimizer-1: a grouped range join was wrong outside UTC

Found by an independent tester (a model). A join on `p.shipped_at >= s.shipped_at - INTERVAL '30 days'`, grouped by outer columns, counted 69,025 pairs
instead of 69,024 in `Europe/Berlin`.

**Cause.** `RangeAggregation` derived the range that all outer rows share in `EvaluationContext.DEFAULT`, which is UTC, while the query
evaluated its bounds in the session's zone. Four more rules of the plan search created that context.

**Fix.** `PlanningContext` carries the statement's context, and all five rules use it. The optimizer's remaining uses of the default are
index predicates, which may not depend on the zone, and a selectivity estimate.

**Test.** The first records of `rewrite_semantics.slt`. With UTC restored in `RangeAggregation`, `RandomQueryTest` reports one of its 600 rewrite queries. **Cost.** None.
