# Errors of rows that a query does not read

## Problem

Differential tests against PostgreSQL reported 24 failing cases (`sqllogic/reported_faults_2.slt`). In six, Convoy raised an error on a row
that PostgreSQL never evaluates: a division in a view below a semi join, an overflowing `sum(double precision)` in a group that no outer row
selects, a stored `WITH` query in a `CASE` branch that is not taken. The random generator found none of the 24, because only its outermost
select list could fail, and because it never used one operand in two branches.

With the new generators, 889 of 8,000 random statements differ on `319dbab`, in all of the kinds that the binder and the rewriter cause.

## Options

| Source of the error | Option | Outcome |
|---|---|---|
| A view's select list | Move it above joins and filters (`LateEvaluation`) | Chosen: such errors occur while rows stream, so they cannot be retried. An item of a small table is now computed once per joined row; grouped queries are exempt. |
| | Catch the error and carry it as a column | Not built: a text column in every exchange. |
| Floating-point sums | Mark the aggregate as failing | Not built: every correlated `avg(double precision)` would lose the `unnest` form, for sums above 1e308. |
| | Sum large and small values apart, or mark an overflow by a NaN payload | Not built: two accumulators for each sum, or a result that depends on how the processor propagates NaN. |
| | Run again with a strict plan (`StrictPlans`) | Chosen: no plan of a successful query changes. It also covers variances, intervals, windows, `HAVING` and `WITH`. A real overflow costs two executions. |
| `a - b <= d` with infinite dates | Stop rewriting it as a range | Not built: quadratic. |
| | Add `require_finite(a)` and `require_finite(b)`, which move like pure conjuncts | Chosen. The strict plan confirms the error. |

## Wrong guesses

- A failing aggregate argument was expected to be enough for a strict plan. `ErrorDeferral` caught its error and built a range join, whose
  partial sums overflowed again (3 of 3,000 random queries). The argument now also reads the outer columns.
- Pushing a failing filter into `UNION` was not the whole kind: PostgreSQL also pushes it into both operands of `INTERSECT` (4 of 3,000), and
  never below `EXCEPT`.

## What remains

An error that a speculation raises after the first row was returned is not retried. A stored `WITH` query with several readers is copied only
if it is deterministic.
