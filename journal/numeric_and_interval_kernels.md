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

## Not changed

- Sum and count in one long: on 192 nodes, the loops that sum runs and find them were about 4% of the CPU, and stored summaries now replace many of them.
- A million sparse groups take twice DuckDB's time, 40% of it in probes of the hash table. A partial table that fits the cache would send more
  rows, which needs a measurement on many machines.
- Looking up each key of a clustered batch once, as for q06's lane and service level (commit "Look up repeated keys of a clustered batch once"):
  3.2 to 4.8 ns a row against 3.8 to 5.8, in three alternating runs. Unclustered keys, which it cannot speed up, differed as much, so this is noise.
