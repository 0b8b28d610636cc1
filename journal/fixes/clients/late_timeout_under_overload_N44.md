# N44: statement_timeout is late on an overloaded node

Found by [the checks of careless use](../../decisions/execution/careless_use.md), N44. Reduced, and still open.

**Symptom.** With 300 large statements at once on 2 cores, a timeout came 1.2 s late.

**Cause.** A session starts its timeout when its virtual thread first runs. `SessionScheduler` gave each computation a first slice of 10 ms without a permit, and virtual threads
are not preempted. So a statement behind a burst waited 10 ms for each earlier one, divided by the number of carrier threads.

**Fix.** While 16 or more computations wait for a permit, the free slice is 1 ms. A computation that exceeds it queues ahead of all that have had a full slice.
The latest of 300 timeouts of 1 s, in three runs each on a node with 2 cores of a busy machine:

| Statement | Late by, before | After |
|---|---|---|
| A union of 150 aggregations | 1.1 to 1.5 s | 0.3 to 0.4 s |
| A `CASE` of 2,000 branches | 1.2 to 2.2 s | 0.2 to 0.6 s |

**Test.** `SessionSchedulerTest.shortensTheFreeSlicesOfABurst`.

**Cost.** During such a burst, a statement that takes 1 to 10 ms to parse or plan waits for a permit. The slowest short query beside these bursts took 0.8 to 2.3 s before, and 0.8 to 1.6 s after.

**What remains.** The delay still grows with the burst. Counting from the arrival of the message needs a time that only the kernel has.
`KnownLateTimeoutIssueTest` is expected to fail: behind 100 long computations for each carrier thread, a statement must start within 25 ms.
