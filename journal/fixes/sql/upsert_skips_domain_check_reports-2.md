# reports-2: ON CONFLICT did not check the domains of a proposed row

Found by independent test, reports-2.

**Symptom.** An invalid `excluded` value was added to a stored one, or stored in another column.

**Cause.** The plan tested `NOT NULL` and the checks of the table on the proposed row, but domains only on the written row.

**Fix.** The plan evaluates the domains of the proposed row too, also for a skipped row, as PostgreSQL does.

**Test.** `upsert_row_order.slt`.

**Cost.** The checks run twice for an inserted row. An upsert into a table with an array of a checked domain has no local plan. Not measured.
