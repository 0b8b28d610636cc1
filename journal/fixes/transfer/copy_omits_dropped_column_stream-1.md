# stream-1: a copy omitted a column that was dropped after its snapshot

Found by independent test, stream-1.

**Symptom.** On PostgreSQL 18, a migration that added a column and dropped another could leave a table with neither, until the next copy.

**Cause.** `pg_publication_tables` takes its tables and column numbers from the latest catalog, not from the snapshot.

**Fix.** `SourceCatalog.PUBLISHED` derives the tables, partitions and columns from the catalog's tables. Before the fix of stream-6, it gave the same definitions as the view for 229 random sets of publications on PostgreSQL 15 and 18.

**Test.** `SourceTransactionTest.repeatsCopyIfColumnIsDroppedAfterSnapshot`.

**Cost.** The query must follow new kinds of publication in later versions of PostgreSQL.
