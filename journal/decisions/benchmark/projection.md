# Projection to 40 TB with indexes

The [earlier fit](release_0_1_0_figures.md#projection-to-40-tb), without indexes, gave 24 to 29 times the CPU time for 20 times the daily volume.
With indexes, a shard finishes most keys by itself, so one shard's share of 40 TB can be measured on one machine.

## Method

One node (`6be6c8fe`) with one shard and `--cores 1` holds a 64th of the daily volume, lanes and customers, with both indexes:

```sh
bin/convoy bench freight load --days 45 --shipments-per-day 78125 --shipments-per-copy 156250 --indexes
```

`--one-in 64` was not used, because it would put all lanes and customers into one shard of an index.

After 16 to 150 rounds of the templates, three runs each executed every template 8 times (q11 twice), for days among the last 13, with the cache off and no writes.
Times are median operator milliseconds, and the mix weights them as the benchmark does. The machine was overloaded, the sizes did not
alternate, and answers were not checked.

## Measurements

| Daily volume | Days | Mix, three runs | q01 | q02 | q03 | q06 | q09 | q11 | Tables, MB | Indexes, MB | Idle heap, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Today's | 45 | 4.1, 4.7, 4.5 | 3.3 | 11 | 6.6 | 4.2 | 2.6 | 77 | 112 | 80 | 21 |
| 4 times | 45 | 11.5, 12.6, 11.4 | 9.3 | 41 | 14 | 11 | 5.1 | 274 | 426 | 351 | 22 |
| 20 times | 45 | 88, 80, 76 | 69 | 418 | 85 | 106 | 7.0 | 1,373 | 2,050 | 1,600 | 25 |
| Today's | 300 | 4.5, 4.6, 4.3 | 3.8 | 9.6 | 6.9 | 4.0 | 3.2 | 64 | 754 | 375 | 25 |
| Today's | 1,200 | 4.1, 4.0, 3.8 | 3.4 | 8.8 | 6.1 | 3.1 | 3.4 | 62 | 3,021 | 1,292 | 29 |

**Twenty times the daily volume takes 18 times the operator time** (16 to 21 over the runs). From 4 to 20 times, the exponent is 1.2.
q02, which sets the tail, grows 38-fold. The cause was not profiled; at that volume a day fills at least eight segments, whose runs must be merged.

**Twenty-seven times the history takes no more time.** Each day adds 3.5 MB of files and 7 KiB of heap.

## Projection

These sizes are projections for 192 data nodes, 64 shards and today's latency at 2,000 queries a minute.

| 40 TB as | Cores | Memory | Files per replica | Basis |
|---|---|---|---|---|
| 20 times the history | 1 | 8 GiB | 135 GB | The idle heap grows to about 280 MiB. The longest measured history is a 32nd of this one. |
| 20 times the daily volume | 32 | 128 GiB | 120 GB | The mix needs 21 cores. With 32 that divide it evenly, q02's operators take a fifth longer than today. Memory is scaled with the cores. |

One shard has no exchange and no spread key, so the work of the relay is not included. Nor are reads of days outside the page cache, or
compaction of a longer history. Several cores per shard were measured only up to 8.
