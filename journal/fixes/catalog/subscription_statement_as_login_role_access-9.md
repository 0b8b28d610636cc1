# access-9: after `SET ROLE`, a session still changed subscriptions

Found by independent test, access-9.

**Symptom.** `DROP SUBSCRIPTION` succeeded for a pool's unprivileged role, whose login role was a superuser.

**Cause.** The statements on subscriptions and repositories took the login role.

**Fix.** Both take the current role.

**Test.** `SessionPrivilegeTest.refusesASuperusersStatementAfterSetRole`.

**Cost.** A subscription statement reads the roles once more.
