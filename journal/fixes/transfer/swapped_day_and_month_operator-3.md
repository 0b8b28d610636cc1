# operator-3: day and month were swapped

**Found by** an independent tester (a model). `01/02/2026, 10:00:00` became 2 January in spite of `--date-order dmy`.

**Cause.** Every spelling that the client did not recognize went to the server, which reads month first.

**Fix.** `DateNormalizer` passes only spellings with one reading, reorders those with the year last, and refuses the rest. It also applies
to array elements and to Parquet strings.

**Test.** `ValueOptionsTest`, `ImportFidelityTest.appliesTheDateOrderToEverySpelling`.

**Cost.** `01-Feb-26`, `260201` and `today` are refused.
