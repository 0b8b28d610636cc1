# stream-3: with many partitions, unrelated DDL raised the lag to 6 s

Found by independent test, stream-3.

**Symptom.** With 3,650 partitions, a `TRUNCATE` of an unpublished table each second raised the lag from 0.1 s to 6 s.

**Cause.** Such DDL changes the fingerprint, and each of the three queries for the definitions took over 1 s, in nested loops over the partitions.

**Fix.** The query of stream-1 descends from the published tables, and the search for the key no longer computes row filters. The three queries take 0.4 s instead of 3.6 s. The fingerprint is unchanged, since it reveals partitions that were attached and detached again.

**Test.** None in the suite, since the symptom is only a duration.

**Cost.** Unrelated DDL still causes one read. Until the source has analyzed its catalog after the creation of so many partitions, that takes about 3 s.
