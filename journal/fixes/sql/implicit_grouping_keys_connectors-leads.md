# A grouping key inside `BETWEEN` or an implicit cast was not recognized

Found by an independent tester (a model).

**Symptom.** Under `GROUPING SETS (n, n >= 5)`, `n BETWEEN 5 AND 10` had a value where PostgreSQL gives NULL. So had `date_trunc('month', day)` under
`ROLLUP (day, day::timestamptz)`.

**Cause.** Keys were matched against the terms of the text. PostgreSQL matches after it has expanded `BETWEEN` and added casts.

**Fix.** `ImplicitKeys` matches those parts too, except the casts for which PostgreSQL has an operator on mixed types.

The first fix refused such queries with `0A000`. Another tester showed that it also refused right answers and stored views (binder-6), and missed
casts to `numeric` (binder-7).

**Test.** `implicit_grouping_keys.slt`.

**Cost.** None.

**cursors-3, cursors-4.** A third tester showed that matching every cast gave XX000 for `||`, and wrong NULLs for casts that only Convoy adds, and for `NOT BETWEEN`.
The third fix matched only casts of integers and dates, and so missed `upper(code)` under `ROLLUP (code, code::text)`, and negated keys.

**Fourth fix.** Keys and expressions are compared in the form that PostgreSQL's planner gives them. `ImplicitCasts` has the types to which it casts operands.
`KeyForms` pushes `NOT` down, flattens `AND` and `OR`, and merges casts between string types. Only a block with several sets and a computed key is affected.

A generator compared 21,176 queries with PostgreSQL 15: pairs of a key and an item, each signature of the documented functions and of the operators with
each cast of a column as a key, and random sets of several keys. No query that either earlier build answered rightly changed its answer.

| Build | Right | Refused | Wrong | Fails in both, with other codes |
|---|---|---|---|---|
| 1ab9eb4e | 16,623 | 276 | 3,961 | 316 |
| Third fix | 17,986 | 219 | 2,653 | 318 |
| Fourth fix | 20,364 | 219 | 275 | 318 |

**Open.** `known-issues/connectors-leads_two_spellings_of_a_key.slt` shows the first of these. They are not refused, because most queries of these forms are answered rightly.

- Two keys that are one in only one of the systems, or that the planner simplifies to the same expression.
- An expression over a key that has a subquery, or that simplifies to a column or a constant. PostgreSQL 15 computes it again, from an arbitrary row of the
  group if its column is no key, as for `NOT n > 4` under `ROLLUP (n > 4)`. Convoy reads the key.
- `x IS UNKNOWN` beside the key `x IS NULL`, and `x IS NOT FALSE` beside the keys `x IS FALSE` and `NOT x`.
- A key that is the implicit cast in `max(code) OVER ()`, in a `WHEN` value of a simple `CASE`, or in a direct argument of an ordered-set aggregate.
