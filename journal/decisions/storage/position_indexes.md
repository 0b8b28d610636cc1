# Position indexes: a change by key costs a lookup

## Problem

Clustering spreads a day's keys over all its blocks, so block ranges exclude nothing. A changed row was found by a scan of its segment in the
statement's query, in the key check, and by row id for the table and each index, the last two on every replica. Random keys scanned most of the table.

## Options

Only the last was built. The figures of the others are estimates.

| Option | For | Against |
|---|---|---|
| A map on the heap, or built on first use | No format change | Over 600 MB for 148 million rows; cold after a restart |
| Key to block | About 2 bytes a row | Each of a change's 13 lookups decodes a block: about 40 µs |
| A hash table with fingerprints | One page for each lookup | A match must be verified, and merged row ids decode only by block |
| Sorted runs of key hashes for the whole shard | Cost does not follow the segment count | A second kind of compaction, and of checkpoint file |
| **A static B+tree in each segment** | Exact for integers and row ids; replicated, checksummed and repaired with the segment | 3.5 to 6 bytes a row; a random key tests one cache line in each segment |

`PositionIndexReader` serves `SegmentScanner` (queries and key checks) and `RowSearch` (deletes). A deleted match is dropped before any column is read.
A compaction job writes the trees only if it was logged at cluster version 4, so earlier jobs keep their bytes.

## Measurements

All are indicative: single runs on four cores of a busy machine. `KeyedChangeBenchmark` gives CPU per row on one replica, for batches of 35 keys and
segments of 83,000 rows. *Apply* is the delete by row id, the key check and the insert, with the encoding of the command.

| Key, stored rows | Lookup before; after | Apply before; after | Added bytes per row |
|---|---|---|---|
| Ascending, 1 million | 67; 6.8 µs | 81; 13.7 µs | 3.4 |
| Ascending, 10 million | 104; 8.1 µs | 109; 11.3 µs | 3.4 |
| `uuid`, 1 million | 1,051; 9.6 µs | 482; 11.6 µs | 6.0 |
| `uuid`, 10 million | Not measured; 23.7 µs | Not measured; 24.4 µs | 6.0 |
| `text`, 1 million | 1,506; 21.6 µs | 473; 15.7 µs | 6.0 |
| `text`, 10 million | Not measured; 34.2 µs | Not measured; 30.8 µs | 6.0 |

These UUIDs differ almost only in their low half, which is the worst case of the scan. Ten times the rows cost the same with ascending keys, and
2.3 and 1.7 times as much with UUIDs and text, which misses the limit of 1.5. The growth is about 0.12 µs for each key and segment.

Three nodes, 4 shards, 31 days of 200,000 shipments, two indexes; CPU without the JIT compiler. The JVMs were under a minute old, so only the ratios mean much.

| | Before | After |
|---|---|---|
| `COPY`, core-seconds | 50.5 | 47.9; 52.1 beside other processes |
| Form `values` at 2,000 rows a second: CPU per offered row; lag p99 | 1,678 µs; 8.9 s | 887 µs; 0.66 s |
| `shipments`; `invoices`; the two indexes, in MB | 143; 48; 159 | 164; 70; 201 |

The run before was draining a backlog at 2,350 rows a second, which makes about 1,430 µs per changed row. Stored bytes grow by a quarter in all.

**Roofline.** A tree lookup reads three nodes of about 450 bytes, two of them from memory: about 0.5 µs. A change needs one in its query, and on each of
three replicas one key check and three row ids: 6.5 µs. Each column that the query returns adds the copy and checksum of one block, about 1 µs.

## Next

1. Skip the key check for an upsert's matched rows. `markReinserted` covers only a whole payload, and upserts never set it. It needs a flag per row.
2. Stop looking for a key once its visible row is found, newest segment first. With 1, only new random keys then visit every segment. Beyond a few
   hundred segments they need one filter for each node of `SegmentIndex`.
3. A runtime filter does not select recent rows, so each statement copies all of them. `TEXT` and difference-coded blocks are still decoded whole.
4. A composite key is searched by column. If no column is selective, a tree over the hash of all columns would serve key checks better.
5. A column with a tree keeps its page Bloom filter (1.3 bytes a row), for summary scans and cached parts. They could use the tree instead.
6. A semi join on more than 128 dense keys builds a bitmap, which lists no keys and so uses no tree.

## Patches to single columns

A patch would leave the row's id and position unchanged, so both trees stay valid and find its target, in the table and in each affected index. It would be
stored beside the delete marks, by segment and position, and needs no key check. Only a patch of a key column must remain a delete and an insert.
