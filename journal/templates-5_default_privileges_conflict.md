# templates-5: `ALTER DEFAULT PRIVILEGES` conflicts with new relations

Open. Found by an independent tester (a model), in the fix of access-10.

The statement requires that its role creates no relation before it commits, so that `GRANT ON ALL TABLES` in the same transaction misses none. PostgreSQL and
1ab9eb4e commit both. In autocommit the statement is retried, and succeeds.

Not tried yet: adding that precondition only if the transaction also has `ON ALL TABLES`. `KnownIssueTest` shows it.
