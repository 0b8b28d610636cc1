# K31: a replica never caught up

Seen once by the history check, with seed 5501 on four nodes with TLS. It did not repeat.

**By reading.** JRaft 1.4.1 confirms the presumed cause. After a rejected append, its replicator forgets a running snapshot install but stays in the state `Snapshot`, and then sends nothing.
`TransportRpcClient` turns such a rejection into a failure. That check is not under JRaft's lock, so an install that begins between the check and the callback would escape it. That needs a rejection, a truncation
of the log and a timer within milliseconds, and was not reproduced. The lock was not taken, because JRaft releases it before it calls into its node.

**Tried.** Seed 5501 passed 21 faults in the same layout; the kinds of fault have changed, so its schedule differs. Seed 33100 passed 24 faults of disks, links and moves with `--max-log-mb 1`, which keeps the logs short.
