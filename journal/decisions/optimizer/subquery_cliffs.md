# Plan cliffs of plain subqueries

`bench/compare_tpc.py --sort-duckdb --no-plan-reuse` at scale factor 2, in one run on four busy cores, gave these ratios to DuckDB before the change:
TPC-H q2 0.14, TPC-DS q9 0.26, q4 0.44, q58 0.51, q11 0.56 and q2 0.59.

| Cause | Chosen | Not built |
|---|---|---|
| A subquery was placed on a written cross product | Place it on a connected component of the join graph | Both placements in the memo |
| A `SINGLE` join cannot be reordered | An aggregate with a speculative count check | A separate statement for the subquery |
| Pairwise merges nested the filters of sibling aggregates | Add filters once, after all merges | |
| A list of composite keys was a disjunction | A semi join with `VALUES` | A set lookup in the evaluator, which would also serve `NOT IN` |
| Eager aggregation ranked inputs only by removed rows | Prefer keys without text, and cost text keys | Build-side text as row ids |

The gain of each change alone was not measured.
