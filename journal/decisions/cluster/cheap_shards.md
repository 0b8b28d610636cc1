# Threads, packets and syncs that all shards share

## Problem

Each replica had six threads and synced its own log. A node with 640 replicas had 4,280 threads. With 300 inserts a second, each into about 10 of 12 shards on three nodes,
the log threads took 1.0 cores and woke 23,000 times a second. All figures are indicative: three nodes shared five cores of a busy machine.

| One write of 8 KiB to ext4 on a virtual disk | CPU, µs | Time, µs |
|---|---|---|
| `O_DSYNC` | 44 | 155 |
| `O_DSYNC` and `O_DIRECT` | 25 | 119 |
| Page cache only | 4 | 4 |

## Options

| Option | Result |
|---|---|
| Write a Raft implementation for many groups | Not built. JRaft's own code was a few percent of the profile; syncs, packets and wake-ups were the rest. |
| Run JRaft's queues on virtual threads | Not built. A sync would hold a carrier that queries need, and would wait behind queries. |
| **Keep JRaft's queues, and end their threads** (`EventQueue`) | Chosen. It needs private fields of JRaft and the Disruptor. |
| One log for all groups, in place of theirs | Not built. An idle shard would hold old files, and one bad page would damage all shards. |
| **A shared write-ahead log in front of the groups' logs** (`SharedLog`) | Chosen. Repair and truncation stay as they are, and each byte is written twice. Log and proposal threads fell from 1.16 to about 0.7 cores. |
| A fixed pool for apply | Replaced. Its wake-ups were 7% of a node's CPU, as much as the small entries themselves. `ElasticExecutor` starts a thread for each 250 µs of queued work; that gain was not measured alone. |
| A further writer, with its own sync, whenever one is blocked | Failed. With syncs of 300 ms the writers queued for the file, and the node handed over all its shards as stalled. Overlapping rounds now share the next sync, and it keeps them. |
| Merge small frames into one direct buffer | Removed. A failed allocation lost the frames without closing the connection, and the profile promised under 1%. |
| Stop the heartbeats of idle groups | Not built. Each group still has its own frames and timers, but they share packets and threads. |

With 640 idle replicas, a node now has 68 threads and uses 0.15 cores, and the cluster starts in 16 s. Before, the figures were 4,280, 0.9 and 34 s.

## Next

Transport stayed at 0.64 cores in the insert load, so log and transport still take about 400 µs for each entry on three replicas.
Untried: one packet for the replies to one entry, a common grid for the timers of `ProposalQueue`, and `O_DIRECT` for the shared log.
