# An upsert checked `NOT NULL` for rows that its query excludes

Found by an independent tester (a model).

**Symptom.** `INSERT ... SELECT ... ON CONFLICT` failed with 23502 if a join or subquery excluded a source row with a NULL. 1ab9eb4e ran it.

**Cause.** The fix of transactions-10 added the check as a filter, which was pushed below the joins of the source.

**Fix.** The check is a computed column, which the flag that says whether a row is written reads.

**Test.** `upsert_null_checks.slt`; its eight queries failed before.

**Cost.** `DO NOTHING` carries one more sort key through its removal of duplicates.
