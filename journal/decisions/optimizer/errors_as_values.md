# Errors as values

Replaces [errors of unread rows](errors_of_unread_rows.md). Closes K16, K17, the unread overflow of K19, binder-3, binder-9, bounds-4, bounds-6,
spools-3, swaps-3 and values-3.

## Problem

Subqueries become joins, and joins evaluate expressions on rows that nested evaluation never reads. Thirteen classes kept those rows from raising
errors, by moving expressions, by running up to five *strict* plans, or by catching errors in single shapes. Each fix left a neighboring shape open,
and many rewrites refused any expression that could fail, so `p.id IN (s.id - 1, s.id + 1)` compared all pairs.

## Options

| Option | Outcome |
|---|---|
| An error mask in every vector | Not built. It touches every operator and codec, and each omission loses an error. |
| Error columns in every plan | Not built. A filter must keep the rows that fail, so `p.t > s.t - 30` becomes `... OR failed`, which is no range. Each `IN` needs a second pass for its errors. Queries without an error would pay for both. |
| Ignore failures in the first plan, and confirm an error with error columns | Chosen. The first plan is free of restrictions, and one pass defines which errors count. |

For an error after the first row has been sent:

| Option | Outcome |
|---|---|
| Withhold the whole result | Not built: it ends streaming. |
| Use error columns for every large result | Not built: it slows queries without an error. |
| Record a hash of each returned row, and skip those rows in the second execution | Chosen. It takes 8 bytes a row, up to 16,777,216 rows, and only for a result that streams. |
| Start again with error columns before the first row | Chosen for a query that is not repeatable, and has a division or cast below its select list. A volatile one starts with them. |

## Design

- `ExpressionFailures.hasRaise` is the optimizer's only restriction on expressions: an explicit `raise` does not move.
- `ErrorConfirmation` runs the query again after a data error, with the plan of `ErrorColumns`.
- `ErrorScope` splits an expression into `try(e)` and `error_of(e)`. A column with an error raises it inside those, so `CASE`, `COALESCE`, `AND` and
  `OR` need no rules of their own. The simplifier does not look inside them, since `a - b < c` to `a < b + c` changes which rows fail.
- `ErrorRelation` has an error column for each value, and a *row error* for a row whose condition failed. `ErrorJoins` and `ErrorGroups` carry them.
- A row that may have displaced another (after `LIMIT`, or as the match of an outer join) fails in all of those columns. Otherwise a later filter could
  remove it, and the answer would lack a row without any error.
- A failed key matches every row. That is written as an `OR` of equalities, which the existing rules plan by hashing.
- A failed operand of an inequality becomes the extreme value of its type, so the comparison is still a range.
- `UnreadErrors` decides which plans need a second execution at all.
- `+`, `-`, `*` and date arithmetic are caught only after an overflow has been seen, so that a division by zero does not cost the range joins. A
  statement therefore runs at most once more for each SQLSTATE.

## Tests

`RandomErrorTest` needs no list of permitted errors. PostgreSQL evaluates a query with five values in place of a failed operation, and an answer must
equal all five results. In its other mode no failed value is read, and an error is a fault. `LargeErrorCasesTest` has the former known issues.

`SqlLogicTest`, the optimizer's tests and the join tests of execution pass on the final code. `RandomErrorTest` (400 queries) and `LargeErrorCasesTest` passed before
the fixes of `ON CONFLICT` and side effects. `RandomQueryTest` (2,900 queries) passed on the first version only, and needs another run, as does the rest of the suite.

## What failed

- `DistanceBounds` rewrote `abs(x - y) <= 2` inside `try`, and the derived bound overflowed where `error_of` found no error: a wrong answer. **A rewrite that
  derives expressions must use `DeferredErrors.rewriteUncaught`.**
- An error for each aggregate let `CASE WHEN min(d) > 0 THEN sum(100 / d) END` succeed, which PostgreSQL documents to fail. Unread aggregates are now pruned
  first, and the others fail together.
- `ON CONFLICT` hid the error of a proposed value that was not stored. The binder now reads each one.
- A row whose filter had failed reached `pg_terminate_backend`. A plan with side effects now gets no error columns.
- `try` around a whole inequality or `OR` compared all pairs: over 8 s on 600,000 rows, and 0.2 to 0.6 s with the range kept.

## Cost

Single runs on 600,000 rows, one node, four cores of a loaded machine:

| Query | Seconds |
|---|---:|
| A range subquery with `p.x / nullif(p.h, 0) > 9` | 0.07 |
| The same without `nullif`; half of the rows fail, and none is read | 0.34 |
| A join on `a.s::int = b.id` with one unread failure | 0.21 |
| The same with a real error; as a left join (the node's first queries) | 1.6; 2.7 |

Queries without an error were not timed against the earlier build. Their plans have no error columns, apart from the two cases above. They pay for
one traversal of the bound plan, and for the row hashes if the result streams.

## What remains

1. Time TPC-H, TPC-DS and the freight queries, whose plans may now use forms that were refused, and a large streamed result.
2. `RandomErrorTest` generates no grouping by a failing key, and only integer results.
3. spools-10: `try` and `error_of` still catch one exception for each failing row, and evaluate their operand separately. Kernels need an error mode.
4. Plans with error columns that compare all pairs: a full join on a failing key (over 8 s on 600,000 rows), and a `numeric` or text bound (`ErrorScope.widenRange`).
   By reading, so does a failing outer operand under `EXISTS` or `LIMIT`, which needs what `ErrorGroups.aggregateRowError` does. A real error in those shapes is now slow to appear.
5. An unread error is final after 16,777,216 streamed rows, and an unread overflow after the first row of a query that is not repeatable. Moving a view's items had
   protected some of these queries. The hashes could spill, and a write could restart its whole statement.
6. Operators still raise their own errors: `LIMIT`, the later values of a set, percentiles, recursion and the overflow of a floating-point sum.
   `PlanProperties.canFail` and `Domain.suppressUnreachedErrors` remain for them.
7. A view is still no security barrier (clients-9): its recorded case is answered, but volatile conditions and timing see excluded rows. `FETCH` still raises the real error of a later row.
