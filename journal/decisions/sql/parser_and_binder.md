# Parser and binder

## Classifying parentheses before parsing

`((SELECT ...) + 1)` and `((SELECT ...) UNION ...)` differ only after the inner query, so ANTLR's prediction would simulate
the whole subquery, and cache a DFA path for it. The tokenizer already has to match parentheses for the nesting limit, so it
retypes those that open a query. The cost is that a function call accepts either token (`f((SELECT 1))`).

Warm times on a busy 32-core machine, in ms:

| Statement | Parse | Bind |
|---|---|---|
| Primary-key lookup | 0.006 | 0.012 |
| q01 | 0.05 | 0.06 |
| q14 (six levels) | 0.11 | 0.65 |
| 40 nested scalar subqueries | 0.09 | 0.36 |
| `IN` with 10,000 values | 5 | 2 |
| `INSERT` of 10,000 rows of 13 columns (1.3 MB) | 103 | 86 |

The first statement of a process takes about 400 ms. Most of the INSERT's bind time is the conversion of quoted literals,
one expression evaluation each; at 9 microseconds a row it is far below the cost of a commit, so it has no special path.

Valid PostgreSQL that is not implemented is recognized after the parse fails, from the leading words and the word at which
it stopped. A catch-all grammar alternative would need lookahead to the end of every `CREATE` statement.

## Adding Apply after binding

Two designs were considered. Adding the Apply while an expression is bound needs the current plan and guard at that moment.
That fails for outer aggregates: in `(SELECT sum(t.b + (SELECT ...)))` the inner subquery belongs below the outer block's
Aggregate, which is known only after the whole argument has been bound. So binding only registers a deferred column, and
`PlanBuilder` adds the Apply, deriving the guard from the `CASE` and `COALESCE` around the column.

- Operands of `AND` and `OR` get a guard only if the subquery can fail. Always guarding would stop `EXISTS p OR EXISTS q` from merging.
- A guard repeats the condition of its `CASE`, so a volatile condition is stored in a column first.
- `BETWEEN` and simple `CASE` repeat their operand. Above 64 nodes it becomes a column, because nested repetition doubles at each level.
- A deferred column must not leave its block under the same id: a subquery of the parent would add the Apply a second time.
- Select-list subqueries that no sort key reads are evaluated above `LIMIT`, so they run for the returned rows only.

Under grouping sets, the union's output keeps the ids of the input columns and the branches are copies. The alternative, new
output ids, would have required substituting inside every subquery above the aggregation.

## Parameter types

Describe binds each parameter as a column of type `unknown` and reads the type from the first cast that type resolution puts
around it. So inference has no rules of its own that could disagree with execution.

## Other projects' suites

Each statement of PostgreSQL's regression files and DuckDB's test files ran on PostgreSQL 15 and on a 3-node cluster. Queries
that need a missing table, type or function are not counted. The files are not part of this repository.

| Suite | Same rows or error code | Refused | Other rows | Other error code | Answered where PostgreSQL 15 fails |
|---|---|---|---|---|---|
| PostgreSQL `subselect.sql`, with the queries under EXPLAIN | 164 | 8 | 1 | 2 | 3 |
| PostgreSQL `join.sql` | 400 | 10 | 2 | 5 | 4 |
| PostgreSQL `groupingsets.sql` | 131 | 6 | 14 | 0 | 1 |
| DuckDB `test/sql/subquery` | 601 | 0 | 5 | 25 | 18 |

The other rows in `subselect.sql`, `join.sql` and DuckDB's files come from `LIMIT` without `ORDER BY`, and in one case from a
volatile subquery that PostgreSQL runs once after folding its outer column to a constant. Those in `groupingsets.sql` are regression tests for bugs that PostgreSQL fixed after
version 15; in those that were compared with the suite's own expected output, Convoy matches that.
The refusals are mostly composite values and `WITH RECURSIVE`: in `subselect.sql`, six are recursive and two compare nested rows. CockroachDB's suite was not run.

The first run found one wrong answer in the binder: `DISTINCT ON` ran after the expansion of a set-returning function, where
PostgreSQL runs it before. It also found that `GROUP BY x, ROLLUP (y)` over two aliases of one column needs two keys.
