# Two histories never mix

**Problem.** After an unnoticed restore, the discarded and the restored history allocate the same table ids, versions and terms. When a discarded disk returned, each group elected a log by itself.
That lost rows without a report ([salvage-1](../../fixes/recovery/discarded_disk_replaces_rows_salvage-1.md)) and showed one table's rows in another ([outage-1](../../fixes/recovery/catalog_of_other_history_outage-1.md)).
Both earlier attempts let each replica choose a history, and failed when all nodes restarted before the acceptance.

**Decision.** No replica chooses. Each node saves its `HistoryBranch`: the last terms of the metadata log, each with its random id and the commit version at its start. A leader sends them only when its term is new to the node.
Two nodes can then find their last common term without a leader. If their branches conflict:

- they answer no poll of each other, so no gate copies a log, and their metadata replicas wait;
- `accept-data-loss` and `confirm-disks` are refused, and name both sides;
- a node that returns after the acceptance refuses the leader's reply, and never opens a shard.

The operator empties one side, and may choose either.

| Option | Why not |
|---|---|
| A node that contradicts the leader records that, and blocks the acceptance | It needs a leader. When all nodes restart, the later metadata log replaces the others first, and with equal terms the two logs are joined. It would also refuse the most common loss, in which only the metadata was rolled back and the data nodes, which contradict it, have the rows. |
| Refuse every fork | The same common loss is a fork: the restored member begins a term before the data nodes arrive. |
| A history id in every shard log | It changes the format of every entry, and still needs a rule for the metadata group. |

## When a fork is a conflict

| The two branches | Conflict | Reason |
|---|---|---|
| Both have committed in one era | Yes | Their ids and versions collide. |
| One has committed nothing, but their nodes share a shard | Yes | Its replicas have logged entries at the positions of the other's writes. |
| One has committed nothing, and they share no shard | No | It is a prefix of the other, apart from terms and registrations. |
| They differ only in different eras, as after `confirm-disks` | No | An era skips all numbers, and its terms win every election. |

A first draft compared only the last versions. It would have refused every node that returns after an ordinary accepted loss, because the new era has commits; hence the comparison by era.

## Limits

- A fork from before cluster version 6, or more than 256 metadata terms ago, is not recognized. It still stops the cluster, and the acceptance behaves as before.
- Raft's own messages are not checked. A replica that keeps running behind a partition while all other nodes are restored and restarted can still meet their replicas.
- The recovery simulation does not model branches. `DiscardedDiskTest` covers both orders of terms, a restart of all nodes, both choices of the operator and a late return. A run with four processes, in which a node without a metadata replica returned, behaved the same.

**Cost.** Two more numbers in each metadata request and reply, and the list of terms in each poll. Not measured.
