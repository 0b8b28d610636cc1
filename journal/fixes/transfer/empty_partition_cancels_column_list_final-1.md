# final-1: a partitioned table without partitions cancels the column lists of its siblings

Open. Found by independent test, final-1.

**Symptom.** An unpublished column is copied, and each write copies the table again. A regression of the fix of stream-6. That fix also makes `CREATE SUBSCRIPTION` check the types of such a table, which it ignored before (final-2).

**Cause** (read). `SourceCatalog.PUBLISHED` gives the empty table all columns, and the columns of all members are united. They should count only if the root has no leaf.

No fix was tried. `KnownSubscriptionIssueTest.keepsColumnListBesideEmptyPartitionedTable` shows it.
