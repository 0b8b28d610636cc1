# stress-2: Waiters in one lock queue overloaded the nodes

Found by independent test, stress-2.

**Symptom.** 400 sessions that waited in `LOCK TABLE` made nodes lose their leases, which aborted unrelated transactions.

**Cause.** Every 32 ms each waiter sent each predecessor the deadlock probes of all its successors: about n^3 / 6 probes.

**Fix.** A predecessor that waits only for other predecessors of the sender gets only its own probes, since the sender reaches the rest directly. A plain queue now sends n messages. A waiter far back also polls less often, up to every 182 ms. Probing only the nearest predecessor would not do: hard probes end at a pending request.

**Test.** `LockQueueProbeTest`.

**Cost.** A deadlock of a waiter behind 150 others is found up to 150 ms later for each such member.

## Thousands of waiters

Found by [repeating the case at ten times its size](../testing/limits_at_ten_times.md).

**Symptom.** With 2,994 waiters, all three nodes lost their leases.

**Cause.** Each waiter read the whole queue and sent two requests at least 5 times a second. The metadata group also scanned the queue for each new request, while commits waited.

**Fix.** `LockPollQueue` replaces the delay of far waiters: the waiters of a node share one poll every 4 to 30 ms. A waiter wakes without a permit when its last predecessor is released.
A request that holds no mode is appended without a scan.

**Test.** `LockFailoverTest.limitsThePollRateOfManyWaiters`. Two of its three cases failed without the limit.

**Cost.** With 1,000 waiters for one table on a node, a deadlock can take 4 to 30 s for each such member (computed). Cancellations and `lock_timeout` are checked every 100 ms instead of 32 ms.

**What remains.** The arrival of 2,970 `LOCK TABLE` statements within a second, on three cold nodes that share four cores, delays an unrelated insert by 5 to 7 s. With the final code, unrelated transactions committed in the one run without other load,
whose waiters had not all finished after about a minute. In the one run beside a fourth busy node, a node was silent for over a second and lost its lease. 2,970 waiting inserts passed.
`KnownLockQueueIssueTest` is expected to fail on one cause: a node reads the whole queue after each change. Sending only the changes needs a new message, and was not tried.
