# sequences-3: the `setval` of a subquery runs out of order

Open. Found by the developer, in a comparison with PostgreSQL 15 around closing-3.

**Symptom.** `INSERT ... VALUES (1, (SELECT setval('s', 100))), (2, nextval('s'))` stores 1 in the second row, where PostgreSQL stores 101.
`SELECT nextval('s'), (SELECT setval('s', 100))` over several rows calls `setval` first. A `WITH` query calls it even if only an untaken branch reads it.

**Cause.** A subquery is another branch of the plan. PostgreSQL evaluates it when a row first needs its value.

**Tried.** The fixes of closing-3 and sequences-1 order the calls of one chain of operators, and omit those of unevaluated subquery expressions. They do not order branches, and nothing further was tried.

**Test.** `known-issues/sequences-3_setval_in_subquery_of_values.slt`.
