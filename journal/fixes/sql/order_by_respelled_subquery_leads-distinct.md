# leads-distinct: `ORDER BY` does not match a `DISTINCT` subquery that has other qualifiers

Open. Found by independent test, as a lead.

**Symptom.** `SELECT DISTINCT (SELECT max(w) FROM t) ... ORDER BY (SELECT max(t.w) FROM t)` raises 42P10. PostgreSQL answers.

**Cause.** `SelectList.bindSortKey` matches a subquery only by its syntax, since each binding gives it new columns.

**Fix.** None was tried. Ignoring qualifiers would match different subqueries, and the binder has no comparison of plans apart from their column ids.

**Test.** `known-issues/leads-distinct_order_by_subquery.slt`.
