# interval-3: A copy retries a row that cannot fit in the heap

Found by independent test, interval-3. Open.

**Symptom.** With a `bytea` of 150 MB on the source and a node of 1 GB, the state stays `copying`, and `last_error` is only "out of memory".

**Cause.** By the code, the size limit of connector-6 covers only the stream, and pgjdbc allocates each row of a copy before Convoy sees its size. 53200 is retried.

**Fix.** None was tried. Treating 53200 as permanent would also stop a subscription after a temporary shortage that another statement caused.

**Test.** `KnownSubscriptionIssueTest.failsAtAChangeThatExceedsTheHeap` is expected to fail.
