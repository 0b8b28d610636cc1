# K44: a load by 192 connections collapsed the cluster

Seen once on 197 nodes, before [backpressure](../../decisions/recovery/raft_overload.md). It did not repeat on one machine.

**Tried.** Nine one-core nodes of 768 MB shared six cores, at a load average above 200. Twice, 192 simultaneous `COPY` statements sent 50,000 rows each. All succeeded, in 36 and 24 s, and the counts were exact.
There were 22 changes of leader in the first load, which began as soon as the cluster was up, and 3 in the second. The original size was not tried.
