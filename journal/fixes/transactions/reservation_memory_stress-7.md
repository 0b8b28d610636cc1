# Each row reservation took 16 MiB

Bug stress-7, found by an independent tester (a model).

**Symptom.** 100 sessions that updated the same 2,000 rows ended their node with `OutOfMemoryError`.

**Cause.** Each statement that conflicted after 1,000 rows allocated a bit set for all 2^27 key hashes, outside every budget.

**Fix.** The set is a Roaring bitmap, which takes about 100 kB for 2,000 rows. That alone would leave many large statements unbounded, so the reservations of a node
share a limit of 2.5% of the heap, and at least 17 MiB. A reservation that would exceed it covers its whole table, which takes no memory.

**Tests.** `TransactionMemoryTest.reservesFewRowsInLittleMemory`, `ReservedKeysTest`.

**Cost.** Beyond the limit, writers of other rows of the table wait for the statement too.
