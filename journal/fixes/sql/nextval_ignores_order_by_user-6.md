# user-6: `nextval` ignored the `ORDER BY` of a subquery

Found by independent test, user-6.

**Symptom.** The numbers followed the order of the scan in subqueries, `WITH` queries and `CREATE TABLE AS`.

**Cause.** Only the outermost query and `INSERT` sorted their rows.

**Fix.** `SelectBinder` sorts the rows below any select list that calls a sequence, by a `Limit` that the optimizer keeps. The rows that a constant `OFFSET` skips make their calls. The defaults of `MERGE` still follow the order of its join, which PostgreSQL does not define either.

**Test.** `sequence_call_order.slt`.

**Cost.** The outermost query now uses that `Limit` too. 1.5 million rows under a memory limit of 16 MB took 1.9 s, and 1.7 s without `nextval` (one run on a busy machine).
