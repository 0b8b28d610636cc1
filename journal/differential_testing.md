# Differential testing against PostgreSQL

**Problem.** The recorded cases cover the traps that we knew of. The optimizer combines its rules in far more ways, and
its authors share its blind spots, so the generator has another author.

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

- **PostgreSQL was wrong once.** For `(b.k = ANY (ARRAY(SELECT ...)))::integer >= 0` above a left join it drops the
  NULL-extended rows, although its select list shows the condition as true for an empty array. The generator now wraps that operand in `coalesce`.
- **A node ran out of heap** in the first run on 1,440 rows. Vectors counted 48 bytes for an array of any length, so a
  million results of `ARRAY(SELECT ...)` never spilled. Counting the elements cut the live heap for that query from over 500 MB to 119 MB.
- **The nine slow queries** nest three or more levels, with inequalities and mostly with references that skip levels. The domain of
  an inner level can then approach the product of the outer tables, which is the likely cause (we did not profile them). PostgreSQL stops at the first match or at an empty table; we
  compute every binding. This is open; seed 5001052 with `random.rowFactor=250` shows it with default settings.

All 22 TPC-H queries equal PostgreSQL digit for digit at scale factor 0.01 under 12 plan variants, in CI. The 99 TPC-DS queries
were compared once with DuckDB, at scale factor 0.5 on three nodes and to five digits: all equal, 92 not empty. The suites of
PostgreSQL and DuckDB are in [parser_and_binder.md](parser_and_binder.md). CockroachDB's suite was not run: its repository
was too large to fetch.
