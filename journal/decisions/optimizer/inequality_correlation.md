# Inequality correlation without pairs

## Problem

The general unnesting joins each binding with each inner row of its key. One lane holds 40% of the rows, so q02 at 400,000
shipments a day would compare about 8 x 10^11 pairs. Sorting removes the pairs, but one more predicate must not bring them back.

The figures are CPU milliseconds from `convoy.last_query`, at 45 days of 400,000 shipments on 8 workers. The machine was
overloaded, so only large ratios mean anything. Current figures are in `docs/subqueries.md`.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| `<>`, `OR`, interval containment | A residual predicate in the range join tests pairs again. Two dimensions cost a log factor and support fewer aggregates. | Signed sums of simpler correlations, each unnested by the ordinary rules.  Interval containment takes 640 ms; two dimensions were not measured for it. |
| `count(*) < 3` (q12) | A range join sorts and moves both sides. | Compare with the third largest value of the key: 77 ms, and only three inner rows per key leave a shard. |
| 30 days of inner rows in the sort | One range join over partial aggregates makes every edge row a partial with wide types. | Edge rows in the range join; common rows in a plain aggregate that is added afterwards. |
| Outer rows selected by `ship_date`, window on `shipped_at` | No constant bounds the window. | Aggregate the limits from the outer rows at run time. It costs a second scan. |
| An argument that can fail | Restrict the inner rows to those in some range by a reversed range join: twice the cost, and no second dimension. | Catch errors per row, aggregate them with `min`, and raise on use. |

## Gains of each change

| Change | Query | Before | After |
|---|---|---|---|
| Common rows with run-time limits | q02 with outer rows by date | 7,873 | 976 |
| Common rows as top-N per key | q13 without its 7-day bound | 17,321 | 3,363 |
| | three highest costs | 6,063 | 749 |
| | q13 | 985 | 876 to 1,097 |
| Common rows deduplicated | `count(DISTINCT carrier_id)` | 7,676 | 1,618 |
| Common rows with one dimension less | `FILTER (WHERE p.cost > s.cost)` | 11,354 | 3,690 |
| | `max` with `<>` | 12,956 | 4,252 |
| Pairing bounds of different numeric types | second range on weight | over 40 s elapsed | 5,038 |
| Extreme first, then an equality | q13 with `<>` | over 40 s elapsed | 4,358 |
| Deferred errors | `avg(cost / weight_kg)` over 3 days | over 10 s elapsed | 3,839 |
| Run-time limits as scan filters | 34 outer rows, 2-day window | the whole history is read | 650,283 rows leave the scan |

q13 gains no CPU on one machine, because the top-N costs what the sort did. It sends 0.9 million rows through exchanges instead
of 3.2 million.

## Wrong guesses

- `weight BETWEEN s.weight * 0.9 AND s.weight * 1.1` looked like one range. The two comparisons cast `weight` to different
  numeric types, so it was two ranges, three with the time window, and the plan was quadratic.
- Arguments that can fail seemed rare enough to leave to the general plan. `avg(delivered_at - shipped_at)` and
  `avg(cost / weight_kg)` are among the first things an analyst writes, and both timed out.

## Open

The state before [the work on many workers](../execution/range_joins_at_scale.md), which has later growth figures.

From 100,000 to 1,000,000 shipments a day, every template grows at most 10.6-fold. Four variations exceed 13-fold: the `OR`
(19.6), the median (14.8), and q13 unbounded (14.8) or with `<>` (14.7). The `OR` groups the common rows by lane and customer,
7.7 million groups, most of which no outer row reads. The other three were not profiled. The unbounded lookup reads the whole
history; stopping early would not help while one outer row has no predecessor.

With 50 million keys on 3 nodes, q11 takes 2.1 to 2.6 s under a 128 MB limit and 3.2 to 5.0 s with about 1 GB per node. Both
spill, so there is no in-memory figure. With statistics of 1,000 rows (the rest inserted in the open transaction), the plan gathers
both sides on the coordinator. The answer is right and memory stays at 130 MB, but it takes 8.6 to 10.2 s: nothing switches that
plan to repartitioning at run time.
