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

## Thousands of arrivals at once

**Symptom.** 2,970 `LOCK TABLE` statements arrived within a second, on three cold nodes of 1 GB that shared four cores. An unrelated insert took 5.5 s, and a node that held no lock lost its lease.

**Cause.** A profile showed three:

- Waiters scanned the queue under the monitor of `NodeLockTable`. The transport's control thread, which also serves heartbeats, waited for it for up to 0.7 s.
- The first poll of each waiter sent a request to the metadata leader. The heartbeat thread waited for up to 0.6 s at the monitors on that path.
- That request asked to end every silent epoch of the cluster, although only the holder delayed the waiter. So one late heartbeat of any node aborted its transactions.

**Fix.** A queue is immutable, has an index of its positions, and is scanned without the monitor. An update visits only the released requests of each local waiter. The first poll of a long queue sends no such request.
A waiter names only the epochs of the blockers that do not wait for its other blockers, and the unconfirmed epochs only once it has no predecessor.

**Test.** `LockFailoverTest.keepsTheEpochOfASilentNodeThatOnlyWaits`, `LockQueueProbeTest.scansTheQueueWithoutTheMonitor`.

**Cost.** About 100 bytes for each relation with a queue (computed). The request of a dead node is removed when it reaches the front, or at the end of the lease.

**What remains.** In the same case, no lease was lost, and the slowest insert took 2.6 s; with 2,970 waiting inserts it took 3.6 s (one run each, on a busy machine). The holder's node still loses its lease if it is silent for a second.
The queue was granted at 9 requests a second, and one of 400 at 47. `KnownLockQueueIssueTest` is expected to fail on one cause: a node reads the whole queue after each change.
Sending only the changes needs a new message, and was not tried: encoding and applying the queue were under a quarter of the profile.
