# access-4: `pg_has_role` ignored a `REVOKE` under `REPEATABLE READ`

Found by independent test, access-4.

**Symptom.** A policy on `pg_has_role` showed the rows of a revoked group until the transaction ended.

**Cause.** The privilege functions read system tables that were computed from the snapshot.

**Fix.** `pg_roles`, `convoy.role_memberships`, `convoy.privileges` and `convoy.column_privileges` give the newest attributes and privileges, as PostgreSQL's
functions do. A retained snapshot keeps its own.

**Test.** `SessionPrivilegeTest.appliesARevocationToThePrivilegeFunctionsOfAnOpenTransaction`.

**Cost.** These tables can change within a `REPEATABLE READ` transaction.
