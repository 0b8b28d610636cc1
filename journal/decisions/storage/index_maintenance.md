# Writing and building indexes

**Problem.** A copy of `shipments` partitioned by lane cut the round trips of a lane query from 1,474 to under 200. As a feature, it must equal its table at every
snapshot, take at most about 15 bytes a row, and be built beside writes.

Unless stated, figures are from one one-core node with 64 shards and 3 days of 5 million shipments, on a machine with a load average of 40 to 90.
The rejected options were reasoned about, not built.

## Finding the index row of a deleted row

| Option | Bytes a row | Why not |
|---|---|---|
| Own row ids, and a column with the table's id | 2 to 3 | Every delete needs a search before its prepare |
| No link; delete by value | 0 | Two transactions that delete different rows with equal index values would conflict |
| **The table's row id as the index row's id** | 2 to 3 | |

The chosen form needs no new log command. The index by lane, with nine columns, took 12.3 bytes a row, and 10.4 with the patched deltas of segment format 2.

Index deletes wait for the table's prepare. In parallel, two updates of one row could each lock one copy and deadlock. A row of a spread key may be on its
hash shard, if it is older than the spreading, or on its time shard; two reads find it, which is cheaper than a second round of replication.
That makes a bulk delete slower: 5 million rows took 4.3 s, against 1.1 s without the index. An update of a million rows took 2.7 s against 2.0 s. (One run each.)

Keeping a small insert's spread rows on their table shards would save about 7 of its 12 extra prepares (computed). It was dropped, because a table that is
fed only by small inserts would then lose the time slices that range joins depend on.

| Writes of the benchmark | Without the index | With it |
|---|---|---|
| 192 nodes, 100 a second beside 2,000 queries a minute: p99, ms (different builds) | 194 | 196; 141 |
| 3 local nodes, 25 a second, alternating: p99, ms | 30; 43; 41; 68 | 95 (first, uncompiled); 38; 33; 160 |
| The same: CPU seconds of all nodes | 45; 40; 37; 38 | 80 (first); 42; 40; 41 |

On the 192 nodes, the first two runs after the build had a p99 of 7,175 and 922 ms, while the nodes were still warming up; a cold run without indexes had 3,440 ms.
The causes were not separated. The metadata leader has since been excluded from building, and indexes are no longer analyzed.

## Frequent keys

The list of spread keys only grows, and a writer commits an addition before it routes rows by it, so no row ever moves. Statistics alone would come too late
for a parallel load into an empty table, so a bulk write samples its first 65,536 rows; a compare-and-set lets one of the concurrent samples win. A threshold of
a sixteenth of a shard's share spread 55 to 61 lanes, and the largest shard of the index was 1.15 to 1.17 times the mean. Half that threshold would give about 1.09
(computed), but would more than double the keys that every query exchanges.

Wrong guess: the threshold was first relative to the table's rows, and a build relied on the table's statistics. Both miss the frequent keys of a partial index
that holds 2% of a table. A write now counts the index's own rows, and the build of a partial index scans for a sample.

## Building

Waiting for older transactions, as PostgreSQL does, lets one idle session stall a build, and failing them would abort long loads. Instead the commit log rejects a
commit that omits an index, and the gateway reads its own changes back, adds them and commits again. The same scan for changed rows lets the build copy one fixed
version, and afterwards remove the rows that were deleted before their copy arrived. A side log of deletes would not hold back the horizon, but needs a second hidden table.

A unit is a range of days from all shards, pulled by one node. Units by source shard would give every target 64 segments of 1,200 rows a day.
Building 15 million rows took 7.1 s, and 225 million rows took 46 s on 192 nodes, of which only about 45 had a unit.

## Loading

A fifth of a load's CPU was compaction, which each replica repeats. A day of shipments takes 615 MB as vectors and the write memory of a 2 GB heap held 256 MB, so
every day was cut into small segments. Buffers are now bit-packed in chunks of 512 rows, and get five eighths of the write memory instead of half; a day then becomes
one segment per shard. The two changes were measured together. Old and new ran side by side with a 2 GB heap and one replica.

| CPU seconds of the node for 2.4 GB of CSV | Vectors | Packed |
|---|---|---|
| With the index by lane | 99.7; 96.8; 96.5 | 76.4; 69.4; 71.1 |
| Without indexes | 65.3 (version 0.1.0) | 54.7 |

No method takes more than 8% of what remains.
