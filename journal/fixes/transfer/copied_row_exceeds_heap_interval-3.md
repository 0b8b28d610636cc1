# interval-3: A copy retries a row that cannot fit in the heap

Found by independent test, interval-3.

**Symptom.** With a `bytea` of 150 MB on the source and a node of 1 GB, the state stays `copying`, and `last_error` is only "out of memory".

**Cause.** By the code, the size limit of connector-6 covers only the stream, and pgjdbc allocates each row of a copy before Convoy sees its size. 53200 is retried.
A somewhat shorter row exceeded the node's query memory in the loader, which is 53200 too.

**Fix.** After a 53200, `OversizedRows` lets the source measure the rows of that range in the copy's snapshot. One with more text than a quarter of the heap raises 54000 with the table's name; any other shortage is still retried.
The loader gets the node's row limit instead of 64 MiB, so its reservation fits in the query memory.

**What failed.** Measuring while the copy's connection was open deadlocked with a `TRUNCATE` on the source, which waited for that connection's lock; it is now closed first.
Treating each 53200 as permanent would stop a subscription after a shortage that another statement caused.

**Test.** `OversizedRowTest`, whose largest copied row was an expected failure before. Rows of 31 to 250 MB on a node of 512 MB are either stored or fail the subscription.

**Cost.** One more scan of a range on the source after a 53200. Not measured.
