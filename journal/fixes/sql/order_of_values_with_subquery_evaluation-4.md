# evaluation-4: rows of `VALUES` with a subquery were inserted last

Found by the developer, in a comparison with PostgreSQL 15 around volatile-2. Release 0.3.0 has it too.

**Symptom.** `INSERT INTO t (a) VALUES ((SELECT ...)), (2) RETURNING id` numbered and returned the second row first. A client that matches `RETURNING` by position got the ids of other rows.

**Cause.** Each row with a subquery is a branch of a union, and all other rows formed its first branch.

**Fix.** The branches keep the order of the rows, and an `INSERT` sorts them by position before its defaults.
A call that is written in a row, also as `DEFAULT`, runs in its branch, so a plan can still reorder those: see [volatile-2](../catalog/sequence_order_in_subquery_volatile-2.md).

**Test.** `values_sequence_order.slt`, which failed without the fix.

**Cost.** One sort of the rows, and up to twice as many branches; not measured.
