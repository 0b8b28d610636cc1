# rename-6: a rollback undid `setval` in three cases where PostgreSQL keeps it

Found by independent test, rename-6. A regression of the fix of journey-1.

**Symptom.** `nextval` repeated values after an `OWNED BY` of the current owner, after a rollback to a savepoint that follows the `ALTER SEQUENCE`, and after a rename that follows a rolled-back `ALTER SEQUENCE`.

**Cause.** The transaction recorded its alterations regardless of savepoints, and the fork of the counter belonged to the `setval` and not to the `ALTER`.

**Fix.** `SequenceAlterations` lists the statements that have set an option, and a savepoint stores their count. A fork belongs to the last of them, and is repeated after a rollback that retains it.
The statement's options, and no longer a comparison of definitions, decide whether it counts.

Copying the counter at the `ALTER`, as PostgreSQL does, was rejected again: a rollback would repeat the values of `nextval`.

**Test.** `setval_order.slt`, which failed without the fix.

**Cost.** Not measured.
