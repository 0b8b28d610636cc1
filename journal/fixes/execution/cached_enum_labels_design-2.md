# design-2: Cached partial aggregates kept the old labels of an enum

Found by independent test, design-2.

**Symptom.** After `RENAME VALUE`, `GROUP BY status::text` returned the old label.

**Cause.** The key of the cache compared columns by id. Their types, which hold the labels, were no part of it.

**Fix.** `AggregateFingerprint` includes the types of all columns of the table. That covers the filters of a segment's key too.

**Test.** `RenamedLabelCacheTest`.

**Cost.** Any change of an enum empties the cached aggregates of its tables. Not measured.
