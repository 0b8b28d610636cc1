# storage-1: A filter failed on rows that were committed after its snapshot

Found by independent test, storage-1.

**Symptom.** Under `REPEATABLE READ`, `status::text LIKE ...` gave 40001 once a compaction had merged in rows with a later enum label, and a comparison gave 22003 after a widening.

**Cause.** A conjunct that cannot fail on the snapshot's types could run before the test of the row's version.

**Fix.** In a segment with rows that are later than the snapshot, `SegmentScanner` runs all conjuncts after that test.

**Test.** `LaterRowFilterTest`.

**Cost.** Such a segment is filtered without reordering, and without the shortcut for dictionaries. Not measured.
