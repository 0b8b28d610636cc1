# stream-2: the lock of an ignored table stopped a subscription

Found by independent test, stream-2.

**Symptom.** With `FOR ALL TABLES` on PostgreSQL 18, an open `TRUNCATE` of an ignored table and any DDL stopped the subscription until that transaction ended.

**Cause.** Unrelated DDL changes the fingerprint, and `pg_publication_tables` locks each published table.

**Fix.** That of stream-1. Only `pg_get_expr` still takes a lock, on a table with a row filter.

**Test.** `SourceTransactionTest.advancesWhileIgnoredTableIsLocked`. `SourceSettingsTest.leavesNoBackendWaitingForLock` needed the wait that is gone, so its locked table now has a row filter; its assertions are unchanged.

**Cost.** None known.
