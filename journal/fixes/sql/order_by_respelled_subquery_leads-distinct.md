# leads-distinct: `ORDER BY` did not match a `DISTINCT` subquery that has other qualifiers

Found by independent test, as a lead.

**Symptom.** `SELECT DISTINCT (SELECT max(w) FROM t) ... ORDER BY (SELECT max(t.w) FROM t)` raised 42P10. PostgreSQL answers.

**Cause.** `SelectList.bindSortKey` matched a subquery only by its syntax, since each binding gives it new columns.

**Fix.** It also compares the bound plans apart from their column ids, as `GROUP BY` does.

**Test.** `repeated_sort_subqueries.slt`, which failed without the fix.

**Cost.** One comparison of plans for each pair of a sort key's and an item's subqueries; not measured.
