# A versioned shard map

## Problem

A shard's number was at once its hash range, its position in several lists, and its Raft group id. Snapshots and writers read the shard count from the newest
topology. Changing the count needs two sets of groups at the same time, and a statement must then use one set from start to end. This was found by reading; nothing
failed, because the count never changed.

## Options

None was measured: the translation is one addition for each shard and statement.

| Option | Result |
|---|---|
| Derive the map from `Topology` | Rejected. Heartbeats and greetings replace a node's topology at any time, so it belongs to no commit version. |
| Use group ids in plans and schedules too | Rejected. The optimizer, the exchanges and the caches compute with dense indexes. |
| Send the map with every query, for the workers to translate | Rejected. The read token is already opaque and specific to one shard, and can name the group. |
| `ShardMap(version, firstGroupId, shardCount)` in the commit log and in each snapshot | Chosen |

## Design

- The `Initialize` entry creates version 0 from its topology. A checkpoint without a map has `(0, 0, count)`.
- The gateway translates: `GatewaySnapshot` for queries, and `TableWriter`, `IndexWriter` and `IndexDeletes` for writes.
- A transaction keeps the map version of its first write. A later write under another version, or a commit under another, gets 40001.
- Plans and cached subplans are keyed by the shard count, not by the version: neither contains a group id. The subplan fingerprint lacked the count, so a directory
  could have returned the holders of a result with another number of shards.

`ShardMapTest` and `ShardMapSqlTest` found clusters whose first group id is 2. The ids overlap the indexes, so a confusion fails or reads another shard's rows.

## Left for resharding

- No entry changes the map. `CommitLog` tracks the groups of one map, and `Topology` one consecutive range of groups.
- A retained snapshot uses the latest map, as it uses the latest log positions.
- The units of an index build in progress are planned for one count.
- `convoy.shards`, the table sizes and the messages show group ids as shard ids.
