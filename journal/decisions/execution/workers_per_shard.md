# Several workers per shard

## Problem

A worker is single-threaded and owned whole shards. With 64 fixed shards, larger machines did not make a query faster.

## Options

| Option | Assessment |
|---|---|
| Parallel operators with shared hash tables | Every operator and its spilling would change. Not built |
| Divide scans freely, and repartition within the node where a plan relies on the shard key | Runtime filters do not cross an exchange, and co-located joins depend on them. Not built |
| Ranges of row ids, as for a shard that is split over its replicas | Decodes and tests one more column in every row. Not built |
| **More workers, each with a share of one shard; the finished plan decides how each scan is divided** | Chosen |

The shard function multiplies and shifts, so bucket `b` of `k` times as many buckets lies in shard `b / k`. Dividing by that hash equals a
cluster with more shards, and is right for every plan, but each worker decodes every key. `ScanSplitPlanner` therefore finds the scans that
may be divided by segments or by key ranges. Days are clustered by lane, so ranges of ids skip segments and not blocks.

## Measurements

One node with 8 cores on a busy machine, 14 million shipments, the least of seven alternated executions; three such runs. The figure is the
time on one shard over the time on eight shards. The answers were equal.

| Query | Split | Ratio | ms on one shard, last run |
|---|---|---|---|
| q01 | Segments | 0.96; 1.17; 1.13 | 32 |
| q02 | Segments | 1.14; 1.08; 1.11 | 57 |
| q11 | Segments | 1.38; 1.22; 1.08 | 88 |
| q13 | Segments | 0.96; 0.90; 1.11 | 56 |
| All shipments by status | Segments | 0.95; 0.95; 0.88 | 14 |
| All shipments joined with their invoices | Key ranges | 0.81; 0.98; 0.80 | 152 |
| All shipments without an invoice | Key ranges | 1.46; 1.49; 1.41 | 43 |
| All invoices grouped by shipment | Key hash | 1.30; 1.34; 1.46 | 235 |

## Mistakes that tests found

Random costs also draw one to three workers per shard, so the random queries cover the splits.

- A query took over the workers that held a cached subplan, although they came from a plan with another number of workers per shard.
- The hash filter tested the bucket, and so dropped the rows of an index's spread keys, which are on all shards. It now tests only the share.
