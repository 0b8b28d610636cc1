# transactions-14: the cache returned a stale result after a rolled-back ADD COLUMN

Found by an independent tester (a model). After `ADD COLUMN fee DEFAULT 5` was rolled back and repeated with 7, an update of all rows to 5 did not invalidate a cached sum.

**Cause.** The cached digest of a segment was keyed by stored ordinals. A rolled-back column frees its ordinal, so the digest of the fives stood for the sevens.

**Fix.** The key includes the table's column history, as the fingerprints of aggregates and subplans already do.

**Test.** `ScanDigesterTest`. **Cost.** Digests are computed again after a column is added or dropped.
