# Functions with side effects were called for the wrong rows

Found by an independent tester (a model).

**Symptom.** `count(pg_terminate_backend(pid)) FILTER (WHERE ...)` also ended the sessions that the filter excludes (orm-2). `SELECT count(*) FROM
(SELECT pg_terminate_backend(pid) ...) s` ended none (orm-5).

**Cause.** Only expressions that can fail are kept from the rows that do not reach them, and these functions were not marked so, although they raise
42501. Column pruning removed every unread item.

**Fix.** They are marked, and a filter that is always true reads each such item. Keeping them in `ColumnPruning` alone failed, because the plan search
prunes too.

**Test.** `NodeActionTest`.

**Cost.** None.

**binder-2.** Another tester showed that the kept item was then evaluated for rows that an outer `LIMIT` or subquery excludes, where PostgreSQL spares them. Both now raise `0A000`.
A join does not spare them, nor does PostgreSQL's, unless it reduces the other input to constants.
