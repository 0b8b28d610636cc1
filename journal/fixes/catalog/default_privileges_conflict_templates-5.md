# templates-5: `ALTER DEFAULT PRIVILEGES` conflicted with new relations

**Found by** an independent tester (a model), in the fix of access-10. A transaction with that statement failed with 40001 whenever the role created a
relation meanwhile. PostgreSQL and 1ab9eb4e commit both.

**Cause.** The statement always required that the role creates no relation, which only matters beside `ON ALL TABLES`.

**Fix.** `GrantScopes` adds the precondition once a transaction has both statements, in either order.

**Test.** `DefaultPrivilegeRaceTest`.

**Cost.** None. A statement that was rolled back to a savepoint still counts as one of the two.
