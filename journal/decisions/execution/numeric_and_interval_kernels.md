# Numeric, interval and text kernels

## Problem

A numeric quotient has 17 to 21 digits, so divisions, averages and per-key thresholds used `BigDecimal`, and every interval was an object.
Timing about 80 expressions and aggregates against DuckDB also found casts, `concat`, `to_char` and `nullif` 5 to 18 times slower.

## Decision

A numeric row of up to 37 digits is stored in two longs, and one mutable `Decimal128` computes on it. Intervals are three arrays.
The optimizer's threshold expressions are unchanged: they gain through these kernels, as any other expression does.

CPU ms of the query threads, on one shard of 2.5 million shipments: median (range) of three alternating runs. The machine had a load average
of 120 on 32 cores. The new build also has a new segment format, and splits a scan over 8 workers where 0.1.0 used one.

| Query | Change | 0.1.0 | New | DuckDB, one thread |
|---|---|---|---|---|
| Above 1.15 times the shipment's average invoice: one threshold a row | 128 bits | 88 (86-106) | 45 (44-48) | |
| Above the lane's average of `cost / weight_kg` | 128 bits | 796 (662-810) | 337 (314-355) | 177 |
| `extract(epoch FROM a - b) / 3600` | Both | 597 (589-650) | 203 (188-204) | 78 |
| Above the lane's average transit time | Intervals | 210 (205-216) | 72 (71-75) | 205 |
| `dense_rank` by an interval | Intervals | 3,794 (3,239-4,061) | 479 (460-484) | 1,408 |
| `float8` to `numeric(12, 2)` | Fast path | 1,353 (1,194-1,502) | 141 (136-147) | 84 |
| `concat` of three texts | Fast path | 1,803 (1,591-2,014) | 203 (188-229) | 157 |
| `upper` | Eight bytes a step | 301 (299-317) | 73 (72-79) | 111 |
| `to_char(t, 'YYYY-MM')` | Text kept per day | 931 (867-1,126) | 184 (167-221) | 208 |
| `sum(CASE ... ELSE 0 END)` by lane | Rescaling the state | 134 (130-156) | 136 (134-139) | 64 |
| Above the lane's average cost, as in q01 | 128 bits | 45 (40-48) | 52 (44-56) | 88 |

The last two rows show no gain. The division question takes 6.5 times the last row; DuckDB divides in floating point.

## Division

Nanoseconds per row in a loop over vectors, on the same busy machine:

| Option | Time |
|---|---|
| A floating-point estimate, corrected by its remainder modulo 2^64 (chosen) | 34 to 43 |
| The same, rounding by adding a constant instead of a cast | 34 to 52 |
| Separate loops, with the scale taken from the estimate (commit "Divide numerics in separate loops over a batch") | 30 to 37 |
| A prototype of that, without signs, range checks, the general rows and the store into a vector | 13 to 18 |

The prototype promised a factor of 2.5, and the complete version gained about 15%.

## Batch loops

At 2 TB the cost per kilogram still took 32 core-seconds and the transit interval 6, against a target of 5. Each reads 150 million rows, so the
budget is 33 ns a row. A quotient needs about 75 instructions and its sum 25; with the scan, the floor is an estimated 10 ns.

- `BatchDivider` finds the leading digits that decide the scale with a table and one multiplication, and divides in a separate loop.
- `WideSums` keeps 128-bit sums in a `long[]`. Summing each run in registers was tried first: a table's runs are so short that storing their
  sums still took 30% of the query.
- Interval sums use prefix sums, and supply `count`. Intervals are compared as spans.
- A difference of times is [speculated](../optimizer/errors_of_unread_rows.md) not to fail, which removes the join with the domain: 11% of the profile, and two
  stages. A division keeps that join, because a zero divisor is not rare.
- A narrow division now costs 10 ns in the model, and a wide one 60. q14 with an index loses one exchange.
- `ConcurrentHashMap.computeIfAbsent` for the table of a scale took 11% of one question on 8 threads.

The first attempt at separate loops gained 15% above. This one halves the query, but its changes were only measured together. Operator CPU ms on 8 shards
of 78,125 shipments a day, with the plans for 64 nodes; the least of 10 runs, for three alternating starts of `85a70c1d` and `f519d89a`. The load average was about 60 on 32 cores.

| Question | Index, before | After | No index, before | After |
|---|---|---|---|---|
| Cost per kilogram | 1,593, 2,135, 2,054 | 859, 1,165, 983 | 1,665, 2,266, 1,928 | 1,092, 1,359, 919 |
| Transit interval | 458, 524, 534 | 287, 432, 374 | 438, 607, 594 | 389, 512, 358 |
| [Median](ordered_aggregates.md#on-an-index) | 380, 585, 1,058 | 271, 405, 232 | 385, 564, 367 | 350, 604, 236 |
| A week of outer days | 724, 733, 1,249 | 753, 1,637, 1,240 | 1,235, 1,135, 1,474 | 791, 1,142, 957 |
| q01 | 96, 153, 177 | 147, 157, 111 | 157, 215, 128 | 147, 201, 123 |

Without an index, the division takes 6.8 to 7.5 times q01's CPU (target: 5), the interval 2.5 to 2.9 (2), the median 1.9 to 3.0 (3) and the week 5.4 to 7.8 (3).
q01 reads stored summaries, which no expression has. The week exchanges a partial sum for each lane, day and worker, and was not worked on.
On one shard and a quieter machine, the division takes 24 ns a row instead of 49.

The cost per kilogram had used no index because none included `weight_kg`. This one matches:

```sql
CREATE INDEX ON shipments (lane_id, shipped_at) INCLUDE (ship_date, cost, weight_kg);
```

## Not changed

- Sum and count in one long: on 192 nodes, the loops that sum runs and find them were about 4% of the CPU, and stored summaries now replace many of them.
- A million sparse groups take twice DuckDB's time, 40% of it in probes of the hash table. A partial table that fits the cache would send more
  rows, which needs a measurement on many machines.
- Looking up each key of a clustered batch once, as for q06's lane and service level (commit "Look up repeated keys of a clustered batch once"):
  3.2 to 4.8 ns a row against 3.8 to 5.8, in three alternating runs. Unclustered keys, which it cannot speed up, differed as much, so this is noise.
