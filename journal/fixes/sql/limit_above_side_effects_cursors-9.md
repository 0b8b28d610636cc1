# LIMIT did not spare sessions from pg_terminate_backend in WITH, UNION ALL or WHERE (cursors-9)

Found by an independent tester (a model). `WITH x AS (SELECT pg_terminate_backend(pid) FROM ...) SELECT * FROM x LIMIT 1` ended four sessions, where PostgreSQL ends one.
The binder refused `LIMIT` only if a select item with a side effect was bound during `FROM`.

References to `WITH` queries, set operations, `WHERE` and `HAVING` now count too. A positive `LIMIT` of an aggregate without `GROUP BY` is accepted again, because it reads every row.

Test: `NodeActionTest.refusesLimitUnlessAnAggregateReadsAllCalls`. Cost: these queries raise 0A000, where PostgreSQL runs them. Apply the `LIMIT` in a subquery below the call.
