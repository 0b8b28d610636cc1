# volatile-1: `setval` runs although its subquery returns several rows

Open. Found by the developer, in a comparison with PostgreSQL 15 around binding-2.

**Symptom.** `SELECT setval('s', (SELECT id FROM t))` raises 21000, but has set the sequence to one of the ids. PostgreSQL leaves it unchanged.

**Cause.** Not confirmed. The join of the subquery probably returns its first match before it finds the second.

**Tried.** Nothing yet.

**Test.** `known-issues/volatile-1_setval_before_cardinality_error.slt`.
