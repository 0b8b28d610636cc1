# catalog-10: after SET ROLE, a session did not see itself

Found by independent test, catalog-10.

**Symptom.** `pg_stat_activity` lacked the session's own row, and `convoy.query_log` its statements.

**Cause.** Both show the sessions of the current role, and a session belongs to its login role. Release 0.3.0 showed all sessions of the login role.

**Fix.** Both tables add the reading session, with only the statements that it ran as the current role. A first attempt without that condition showed the caller of `REFRESH` to the owner of the view. Other sessions of the login role stay hidden. `convoy.slow_queries` and the workload still show only the statements of the current role's sessions.

**Test.** `AssumedRoleTest.seesItselfButNoOtherSessionOfItsLoginRole`.

**Cost.** None known; no message changes.
