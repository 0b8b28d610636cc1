# `pg_terminate_backend` in a condition ends sessions that PostgreSQL spares

Found by an independent tester (a model).

**Symptom.** In `WHERE` beside a subquery, in `ON`, or below `EXISTS`, it is called for more rows than the query returns. As an unread function in
`FROM`, it is not called. 1ab9eb4e does the same.

**Cause.** Conditions are evaluated for whole batches, in any order. The refusal of cursors-9 covers only `LIMIT`, and no subquery or join condition.

**Fix.** Open; none was tried. Refusing the call outside select lists would break `WHERE usename = 'x' AND pg_terminate_backend(pid)`.

**Test.** `known-issues/swaps-4_side_effect_in_subquery.slt`.

**Cost.** None.
