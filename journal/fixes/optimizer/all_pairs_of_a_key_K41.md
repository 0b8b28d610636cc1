# K41: some correlations compare all pairs of a key

Open. Known from the design of the [range joins](../../decisions/optimizer/inequality_correlation.md), and confirmed by an independent tester (a model).

The range operators handle two ranges. With a third, and in the other shapes that `docs/subqueries.md` lists, 400,000 rows of one key are all
compared with each other. The answer is late, never wrong, and `statement_timeout` ends the query.

No fix was tried: it needs a further operator, which is speed work. `known-issues/K41_three_ranges.slt` shows it.
