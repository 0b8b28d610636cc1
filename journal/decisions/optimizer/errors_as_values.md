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
| Record a hash of each returned row, and skip those rows in the second execution | Chosen. It takes 8 bytes a row, up to 4,194,304 rows. |

## Design

- `ExpressionFailures.hasRaise` is the optimizer's only restriction on expressions: an explicit `raise` does not move.
- `ErrorConfirmation` runs the query again after a data error, with the plan of `ErrorColumns`.
- `ErrorScope` splits an expression into `try(e)` and `error_of(e)`. A column with an error raises it inside those, so `CASE`, `COALESCE`, `AND` and
  `OR` need no rules of their own. The simplifier does not look inside them, since `a - b < c` to `a < b + c` changes which rows fail.
- `ErrorRelation` has an error column for each value, and a *row error* for a row whose condition failed. `ErrorJoins` and `ErrorGroups` carry them.
- A row that may have displaced another (after `LIMIT`, or as the match of an outer join) fails in all of those columns. Otherwise a later filter could
  remove it, and the answer would lack a row without any error.
- A failed key matches every row. That is written as an `OR` of equalities, which the existing rules plan by hashing.
- `+`, `-`, `*` and date arithmetic are caught only after an overflow has been seen, so that a division by zero does not cost the range joins. A
  statement therefore runs at most once more for each SQLSTATE.

## Tests

`RandomErrorTest` needs no list of permitted errors. PostgreSQL evaluates a query with five values in place of a failed division, and an answer must
equal all five results. In its other mode no failed value is read, and an error is a fault. `LargeErrorCasesTest` has the former known issues.

RESULTS

## What remains

REMAINS
