# stress-2: Waiters in one lock queue overloaded the nodes

Found by independent test, stress-2.

**Symptom.** 400 sessions that waited in `LOCK TABLE` made nodes lose their leases, which aborted unrelated transactions.

**Cause.** Every 32 ms each waiter sent each predecessor the deadlock probes of all its successors: about n^3 / 6 probes.

**Fix.** A predecessor that waits only for other predecessors of the sender gets only its own probes, since the sender reaches the rest directly. A plain queue now sends n messages. A waiter far back also polls less often, up to every 182 ms. Probing only the nearest predecessor would not do: hard probes end at a pending request.

**Test.** `LockQueueProbeTest`.

**Cost.** A deadlock of a waiter behind 150 others is found up to 150 ms later for each such member.
