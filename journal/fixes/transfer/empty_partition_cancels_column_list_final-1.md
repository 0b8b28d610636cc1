# final-1: a partitioned table without partitions cancels the column lists of its siblings

Found by independent test, final-1.

**Symptom.** An unpublished column was copied, and each write copied the table again. A regression of the fix of stream-6.

**Cause.** `SourceCatalog.PUBLISHED` gave the empty table all columns, and the columns of all members were united. Release 0.3.0 had the same union for two leaves with different column lists.

**Fix.** An empty table gives the columns only of a root without leaves. Members with different columns are refused with 0A000, or fail a running subscription. Storing NULL for the columns that one partition omits was not built: the key and the replica identity would differ by row.

**Test.** `SourceChangeTest.keepsColumnListBesideEmptyPartitionedTable` and `refusesPartitionsWithDifferentColumnLists`.

**Cost.** If the partitions have column lists, a new partition fails the subscription unless the same transaction gives it that list.
