# `pg_terminate_backend` in a condition ends sessions that PostgreSQL spares

Found by an independent tester (a model).

**Symptom.** In `WHERE` beside a subquery, in `ON`, or below `EXISTS`, it is called for more rows than the query returns. As an unread function in
`FROM`, it is not called. 1ab9eb4e does the same.

**Cause.** Conditions are evaluated for whole batches, in any order. The refusal of cursors-9 covers only `LIMIT`, and no subquery or join condition.

**Fix.** Beside a subquery, the other conjuncts of `WHERE`, `HAVING` or an inner join guard the call (`SideEffectConditions`). `LIMIT` above a call in `ON` or in a
condition's subquery raises `0A000`. So does `EXISTS`, unless it has at most one row, or equalities fix the argument. Refusing every call outside select lists would
break `WHERE usename = 'x' AND pg_terminate_backend(pid)`.

**Open.** An unread function in `FROM` is not called, nor is one below an aggregate under `EXISTS`. Forcing the former was tried: it ended a session for
`FROM jobs, pg_terminate_backend(7) WHERE id = 9` without such a job, which PostgreSQL spares.

**Test.** `NodeActionTest`; `known-issues/swaps-4_unread_function_in_from.slt`.

**Cost.** The refusals also apply if only one row happens to match. Beside a correlated `EXISTS`, PostgreSQL can make the call first, and end more sessions than Convoy does.
