# K56: a frequent key failed some range joins with 53200

A documented limit, confirmed by an independent tester (a model): `count(DISTINCT ...)` over short ranges of 12 million rows of one key, on a node of 512 MB.

**Cause.** Two ranges, `DISTINCT`, ordered and collecting aggregates, and a `LIMIT` in another order have only in-memory algorithms, which got all rows of a key.

**Fix.** `SlidingRangeJoin` sorts both inputs on disk, and gives those algorithms one span of inner rows at a time, about twice as long as the longest range.

**Test.** `OversizedInputTest.countsDistinctValuesInRangesOfOneKey`, and four shapes in `OversizedKeyTest`.

**Cost.** A key above the query's memory limit is now sorted on disk, where it was held in memory if the node had room.

**What remains.** The span of one range must fit in the node's query memory, so a range without a lower bound on such a key still fails. Reading each such range
from disk would take quadratic time, which replaces a clear error by a query that does not end. `known-issues/K56_long_range.slt` shows it.

**Recursive `UNION`.** Its distinct rows had to fit in memory too. `DistinctRows` now moves them to a file, and finds each iteration's new rows by an anti join, which
spills by itself (`OversizedInputTest.spillsDistinctRowsOfRecursiveUnion`). At first every iteration then read the file, so a recursion deeper than 256 iterations did not spill, and still failed.
Now new rows go to a new table, and a Bloom filter of the file selects the rows that need the join (`spillsDistinctRowsOfDeepRecursion`). 3,000 iterations with 860 MB of rows take
under 10 s on a node of 1 GB. A deep recursion that returns to a spilled row in every iteration, or that saturates the filter, reads the file each time: it is slow instead of failing.
