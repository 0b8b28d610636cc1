# Differential testing against PostgreSQL

**Problem.** The recorded cases cover the traps that we knew of. The optimizer combines its rules in far more ways, and
cases derived from its rules share their omissions, so the generator was written independently of them.

## Design

- **Only queries with one right answer.** Outputs are integers or exact numerics, a LIMIT sorts by all outputs or by a key,
  and window functions give peers one value. Which WHERE conjunct fails first depends on the plan, so errors (21000, 22012) are
  generated only in the outermost select list, where they must match. We rejected tolerating a difference whenever
  either side fails, because that hides the errors that unnesting adds.
- **Random plans.** On 12 rows the cheapest plan gathers everything. Each query draws a strategy, and two in three a cost
  noise seed; one in eight forces spilling, and one in eight has a memo budget of one task.
- **Two grammars.** The general one nests to six levels. It rarely produces a key and a date range with an average, which
  has its own plans, so a quarter of the queries come from a second grammar of dashboard shapes. Three percent are writes.
- **Shrinking** replaces a fragment by a literal or by a descendant of its kind. Scopes are not tracked: PostgreSQL rejects
  the invalid candidates.

## Planted bugs

| Change to a copy of the optimizer | First caught by query | Queries for 12 mismatches |
|---|---|---|
| COUNT: `EmptyGroups` omits `coalesce(count, 0)` | 38 | 204 |
| NOT IN: `JoinPushdown` makes an anti join although the test can be NULL | 7 | 383 |

One shrunk result: `SELECT t1.k, t1.y FROM keyed t1 WHERE t1.x NOT IN (SELECT t3.k FROM sparse t3 WHERE true)`.

## Runs

Three nodes and eight shards, against PostgreSQL 15.

| Queries | Rows per table | Result |
|---|---|---|
| **200,000** on commit 5dc4a5d, seeds from 500,000 | up to 24 | **No mismatch**, none skipped: 117,042 with rows, 79,088 empty, 3,870 expected errors |
| 153,000, while the generator grew | up to 24 | One mismatch, a fault of PostgreSQL (below) |
| 5,000 | up to 288 | No mismatch; 136 skipped at PostgreSQL's timeout of 1 s |
| 2,500 | up to 1,440 | No wrong answer; 308 skipped; 3 exceeded 10 s in Convoy |
| 700 | up to 6,000 | No mismatch; 280 skipped |
| 12,000, later code | up to 288 | No wrong answer; 185 skipped; 1 exceeded 20 s |
| 2,000, later code | up to 6,000 | No wrong answer; 487 skipped; 5 exceeded 20 s |
| 90,000, on four commits up to ae9bfe6 | up to 24 | No mismatch; one skipped at an internal error of PostgreSQL |
| 6,000 on commit 0ee6337 | up to 288 | No mismatch and no timeout; 92 skipped |

- **PostgreSQL was wrong once.** For `(b.k = ANY (ARRAY(SELECT ...)))::integer >= 0` above a left join it drops the
  NULL-extended rows, although its select list shows the condition as true for an empty array. The generator now wraps that operand in `coalesce`.
- **A node ran out of heap** in the first run on 1,440 rows. Vectors counted 48 bytes for an array of any length, so a
  million results of `ARRAY(SELECT ...)` never spilled. Counting the elements cut the live heap for that query from over 500 MB to 119 MB.
- **Slow queries** are profiled in the next section.

All 22 TPC-H queries equal PostgreSQL digit for digit at scale factor 0.01 under 12 plan variants, in CI. The 99 TPC-DS queries
were compared once with DuckDB, at scale factor 0.5 on three nodes and to five digits: all equal, 92 not empty. The suites of
PostgreSQL and DuckDB are in [parser_and_binder.md](../sql/parser_and_binder.md). CockroachDB's suite was not run: its repository
was too large to fetch.

## Queries that are slow here and fast in PostgreSQL

Nine of about 22,000 queries on the larger tables had timed out. We ran seeds 5,001,000 to 5,009,999 again on up to 6,000 rows per table, with
default settings, on a busy machine, and read the plan of each query that took over 4 s here and under 0.5 s in PostgreSQL. There were 12.

| Cause | Seeds | Outcome |
|---|---|---|
| PostgreSQL raises a division by zero on an early row and stops | 5001052, 5001075, 5002982 | No comparison of speed: it did not compute the result. |
| A conjunct that reads only outer columns was tested after the subquery, so the domain held bindings that could not match | 5002882, 5005091, 5005444 | **Fixed**: over 4 s to 0.11, 0.19 and 0.16 s. Such conjuncts now filter the outer rows of an inner or semi Apply, and otherwise the domain. The two changes were measured only together. |
| PostgreSQL stops at the first row of `EXISTS` or `LIMIT`, above a join of 80 million to 2 billion rows for all bindings | 5001160, 5002428, 5005480 | Open |
| A cheap test rejects or decides most outer rows in PostgreSQL before it evaluates the expensive subquery | 5003462, 5003465, 5007078 | Open |

The estimates show the large joins, so the optimizer is not misled: no cheaper form exists. Two remedies were considered and not built.
Moving a subquery below a join without equalities helps 5007078, but would evaluate it for a whole table where that join is a
selective range against one row of parameters, which dashboards do write. Evaluating a subquery that skips a level for all outer rows
(5002428) could raise an overflow for a row that PostgreSQL never reaches. After the fix, 15,000 further random queries had no mismatch.

## Cases outside the generator

The generator produces only integers and exact numerics. 217 queries correlated every type, and pairs of types, at their boundary values
(`-0`, NaN, `1 month` against `30 days`, `char` against `text`, 2^53 + 1), and 123 put subqueries in unusual clauses, each under four plan variants.
Unnesting gave no wrong rows. Two raised an error for the outer operand of a correlation with an empty table, which depends on the plan.
`count(t.*)` above an outer join was refused for a table without a `NOT NULL` column, and now works. Most of the second group
is in `subquery_edge_cases.slt`.

The wrong answers were in the functions around subqueries, found by 286 further expressions and by 29 more of PostgreSQL's regression files:

| Expression | Was | Now |
|---|---|---|
| `SET TIME ZONE -7`, `'+03'` | The opposite sign | Fixed |
| `SET TIME ZONE 'CET'` | No daylight saving time | Fixed |
| `AT TIME ZONE 'UT+3'`, `'MET'`, `'+0530'` | Java's reading of the name | Fixed |
| `regexp_replace('Mrs X', 'Mr\|Mrs', '')` | The first alternative | The longest |
| `to_date('2015 366', 'YYYY DDD')`, `string_to_table(s, NULL)`, `round` beyond 2,000 digits, `\"` in a number template | A wrong value | Fixed |
| `MSK` from 2011 to 2014; `B.C.` and a lone `TZM` in `to_timestamp`; `to_char` of a float beyond 15 digits or with `FM999.`; capture groups under nested lazy quantifiers | A different value | Open |

The first fix for the longest alternative tried every later end of the match. That was quadratic for `(?:error|warn): (.*);`, and failed on 20 kB.
It now runs only if the literal prefixes of two alternatives overlap, and for at most a million steps.

The other differences in those files depend on the order of tied or unsorted rows, or are at the limits of numeric (`10.0 ^ -2147483648`).
