# suites-3: a subquery did not match the same one in GROUP BY

Found by an independent tester (a model). Two subqueries that differed in a column qualifier gave 42803.

**Cause.** Keys with subqueries were matched by syntax, since each binding has new column ids.

**Fix.** `DeferredValues.isSameSubquery` compares copies of the bound plans with canonical ids.

**Test.** `rewrite_semantics.slt`. **Cost.** Only for a `GROUP BY` with a subquery.
