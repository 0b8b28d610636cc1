# K56: a frequent key failed some range joins with 53200

A documented limit, confirmed by an independent tester (a model): `count(DISTINCT ...)` over short ranges of 12 million rows of one key, on a node of 512 MB.

**Cause.** Two ranges, `DISTINCT`, ordered and collecting aggregates, and a `LIMIT` in another order have only in-memory algorithms, which got all rows of a key.

**Fix.** `SlidingRangeJoin` sorts both inputs on disk, and gives those algorithms one span of inner rows at a time, about twice as long as the longest range.

**Test.** `OversizedInputTest.countsDistinctValuesInRangesOfOneKey`, and four shapes in `OversizedKeyTest`.

**Cost.** A key above the query's memory limit is now sorted on disk, where it was held in memory if the node had room.

**What remains.** The span of one range must fit in the node's query memory, so a range without a lower bound on such a key still fails. Reading each such range
from disk would take quadratic time, which replaces a clear error by a query that does not end.

**Recursive `UNION`.** Its distinct rows had to fit in memory too. `DistinctRows` now moves them to a file, and finds each iteration's new rows by an anti join, which
spills by itself (`OversizedInputTest.spillsDistinctRowsOfRecursiveUnion`). Every iteration then reads the file, so a recursion that is more than 256 iterations deep when
memory runs out keeps its table, and can still fail with 53200.
