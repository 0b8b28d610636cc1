# One log entry for each shard and transaction

[The write buffer](write_buffer.md) has replaced this design.

## Problem

A `batch` transaction has five write statements, since pgjdbc sends a Sync after 255 rows. Each waited for a round of replication on each of its shards, and the indexes for one more.
By count that is about 65 entries on 12 shards, and 250 on 64. On 48 one-core machines, a transaction took 1.3 core-seconds and 480 ms, and each packet cost as much in the kernel as in the node.
Keys on other nodes went through the optimizer. Under small transactions, the metadata leader spent 36% of its time listing and encoding the same commits for each reader.

## Options

| Option | Packets on 64 shards, estimated | Outcome |
|---|---|---|
| A round for each statement | 1,900 | Replaced |
| **Pipeline batches, and let the leader delay their entries** | 1,100 | It reuses [provisional replies](pipelined_prepares.md), so applying the log still decides. |
| Lock rows in the leader's memory as they are read, and send all rows at the commit | 760 | Not built. It needs a second lock table, with its own deadlocks and orphans, and reads of the gateway's buffer. |
| No snapshot for a later keyed statement whose rows are all written | | Not built. The statement would miss a `REVOKE`, and report an old `snapshot_version`. |

## Decisions

- `ProposalQueue` holds a provisionally accepted entry until an urgent one comes, a gateway asks, or 200 ms pass. No entry is lazy while someone waits for a row of the shard, because it may carry the holder's commit.
- `PipelinedWrites` has the shard-key hashes of those entries. A lookup of other keys hides their statements instead of waiting. Row ids would not do: an insert depends on the delete of its key.
- The commit merges a shard's index writes into one prepare for each index: 24 in place of 72 on 12 shards.
- `KeyLookupService` reads remote keys with one request for each shard. Those for one node share a packet. A local read no longer encodes its token.
- `PackedShardUpdates` lists a commit once, and readers of the same state share its bytes.

## Measurements

Indicative only: single windows of 10 s, three nodes and the driver on six cores of a busy machine, 12 shards, 1,000,000 shipments a day, form `batch`. The second build also has the shared Raft log and the block cache,
so **the gain of these changes alone is not known**. CPU is in µs a row at 10,000 rows a second, without the JIT compiler.

| Build | All threads | Virtual threads | Apply | Log | Transport | Commits a second in overload |
|---|---|---|---|---|---|---|
| b07e8621 | 316; 347 | 84; 90 | 86; 94 | 69; 69 | 43; 42 | 29.6 |
| 69afa80c | 245 | 102 | 59 | 16 | 32 | 35.5 |

## Cost

The leader searches the rows of a batch twice, once for the preview, which is part of the growth on virtual threads. A batch can now lose its locks with a leader, and fail with 40001.

## Next

- The metadata leader still gets one request for each statement of a gateway with one connection.
- A write set is bound and compiled for each execution, which is 7% of a session's CPU.
- Upserts into a table with a unique index run one by one.
