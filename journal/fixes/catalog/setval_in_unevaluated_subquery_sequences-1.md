# sequences-1: a subquery called `setval` for rows that did not evaluate it

Found by the developer, in a comparison with PostgreSQL 15 around closing-3.

**Symptom.** `CASE WHEN last_value < 4 THEN (SELECT setval('s', max(id)) FROM t) END` set the sequence back although its condition was false, so `nextval` repeated values.
So did a subquery in `COALESCE`, in the select list of a query without rows, and in an `UPDATE` or an upsert that changed no row. A correlated one also called `nextval` for all rows.

**Cause.** The optimizer treats the guard of a subquery as a protection against errors only, and runs an uncorrelated subquery whether or not a row reads it.

**Fix.** `GuardedSequenceCalls` puts the guard around the calls themselves, so no rewrite can lose it. An uncorrelated subquery with `setval` first counts the rows that reach it.
Retaining the guard in the optimizer was not enough, since an uncorrelated subquery has no domain to restrict.

The order of a subquery's calls, and an unread `WITH` query, are [sequences-3](setval_in_subquery_out_of_order_sequences-3.md).

**Test.** `guarded_sequence_calls.slt`, which failed without the fix.

**Cost.** The rows that reach such an uncorrelated subquery are stored or scanned twice. Not measured.
