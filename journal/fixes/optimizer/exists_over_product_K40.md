# K40: `EXISTS` or `LIMIT` over a join without an equality is slow

Open. Found by `RandomQueryTest`, and confirmed by an independent tester (a model).

PostgreSQL stops at the first matching pair of each outer row. An unnested plan joins whole sets, so 6,000 rows give 2 * 10^11 comparisons.
The answer is late, never wrong, and `statement_timeout` ends the query.

No fix was tried: it needs a join that stops early per correlation value, which is speed work. `known-issues/K40_exists_over_product.slt` shows it.
