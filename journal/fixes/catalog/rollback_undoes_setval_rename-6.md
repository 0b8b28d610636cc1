# rename-6: a rollback undoes `setval` in three cases where PostgreSQL keeps it

Found by independent test, rename-6.

**Symptom.** `nextval` repeats values after an `OWNED BY` of the current owner, after a rollback to a savepoint that follows the `ALTER SEQUENCE`, and after a rename that follows a rolled-back `ALTER SEQUENCE`.

**Cause.** As read by the tester: the fix of journey-1 records each alteration regardless of savepoints, and forks the counter at `setval` and not at the `ALTER`.

**Open.** No fix was attempted. Undoing the fix of journey-1 would make a more common case repeat committed values.

**Test.** `known-issues/rename-6_setval_after_savepoint.slt`.
