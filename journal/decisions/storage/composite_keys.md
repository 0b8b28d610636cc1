# Searching a composite key as a whole

## Problem

2,000 customers number their own orders, and batches update 200 random rows by `(customer_id, order_number)`. A row cost 640 µs of CPU at 10 million rows, against 63 µs with a key of one column.
A lookup became one `IN` list for each column, and so did a key check. Each list matched many rows in the trees of many segments, and together they selected the cross product of the values.

## Design

A segment has one more [position index](position_indexes.md), in an optional [section](segment_sections.md) that names its columns. It is the existing hashed tree, built on a notional column that holds the hash of the key.
The Bloom filter, the leaf directory and the key banks therefore needed no change. The `IN` lists stay in the request: they prune segments by their ranges, and they search the segments that lack the new tree.

Three callers know whole keys: lookups, key checks, and a filter whose lists have few combinations. Recent rows get a hash index on the whole key at its first use.

| Question | Choice | Rejected |
|---|---|---|
| Which segments get the tree? | Those in which no key column is at least 85% distinct | *All*: the freight invoices have the key `(shipment_id, invoice_id)`, and would grow by 6 bytes a row for nothing. *Only those without a column of at most 8 rows per value*, the old threshold: in a flush of 8,192 rows each customer has 4 rows, but the same customer is in every such segment. |
| Keep the trees of single columns? | Yes | Dropping them would pay for the new tree, but joins and filters on a part of the key use them. |
| Pass whole keys from joins? | Not now | A runtime filter describes one column. Writes by key do not use joins. |
| Rewrite old segments at once? | No | Updates make compaction rewrite the segments that are searched most. |

## Measurements

One node on one core with 4 shards, on a machine that others kept busy. CPU time per updated row, without the compiler's threads, after three rounds of warm-up. Each line is one run.

| Build | Rows | One column | Composite | Ratio |
|---|---:|---:|---:|---:|
| 0.3.1 | 10 million | 63 µs | 640 µs | 10.2 |
| 0.3.1 | 1 million | | 261 µs | |
| This | 10 million | 61 µs | 63 µs | 1.03 |
| This | 1 million | 66 µs | 51 and 57 µs | 0.8 to 0.9 |
| This | 100 million | 69 µs | 95 µs | 1.38 |

At 100 million rows, the table takes 9.1 bytes a row with the composite key and 6.6 with the single one.

## What remains

- The cost still grows with the segment count, because a batch tests each key against each segment's filter whose ranges match any of its keys. Testing each key against the ranges first would help keys that follow time.
- A column that is unique in each segment but repeats across segments, such as one reading a day for each of millions of devices, gets no tree on the whole key. It matches once in each segment whose ranges pass the other column.
- A join on the whole key, and the lookup of a shard whose keys or rows exceed the limits of a request, still search by column.
