# sequences-3: the `setval` of a subquery ran out of order

Found by the developer, in a comparison with PostgreSQL 15 around closing-3.

**Symptom.** `INSERT ... VALUES (1, (SELECT setval('s', 100))), (2, nextval('s'))` stored 1 in the second row, where PostgreSQL stores 101.
`SELECT nextval('s'), (SELECT setval('s', 100))` over several rows called `setval` first. A `WITH` query called it even if only an untaken branch read it.

**Cause.** A subquery is another branch of the plan. PostgreSQL evaluates it when a row first needs its value.

**Fix.** These statements raise 0A000 before their first call, by [the rule for `setval`](../../decisions/catalog/positions_of_setval.md).

**Test.** `setval_order.slt` and `guarded_sequence_calls.slt`. The previous build ran each of the refused statements.

**Cost.** Some refused statements had the right result. The time of the check is not measured.
