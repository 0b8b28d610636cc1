# Lookups without pairs

## Problem

Of 64 analyst queries, seven timed out on a 25th of the daily volume. All were lookups that a hash join ran as a test of all pairs of a key.
Of the 17 forms in `bench/lookup_variations.sql`, 11 exceeded 6 s at 50,000 shipments a day, and four took 2.5 to 17 core-seconds; their rewrites took 19
to 103 ms. The final figures are in `docs/subqueries.md`. The figures below are CPU ms at 500,000 shipments a day on one node, the best of up to 6
executions on a busy machine, where passes differed by up to 2 times.

## Decisions

No operator was added. A rewrite that always wins is in the rewriter; one that needs statistics or can lose is a memo rule.

| Form | Options, with their times | Tuned rewrite |
|---|---|---|
| Join on a maximum, and `NOT EXISTS` | The subquery moves to one input and becomes a key: 2,894; for exchange rates 543 and 426. One as-of join would save the second scan, but must return all tied rows, which the operator cannot. | 1,822; 194 |
| Bands and validity ranges | A bucket as a further hash key: 158 and 201. It works for outer, semi and mark joins, and spreads a frequent key. An interval-tree operator was not built. | 212 |
| Nearest row in a band | A union of two as-of joins on the domain, then one row per binding: 1,400. Two as-of joins on the outer rows and a `CASE`: 328. The union remains for `LIMIT n > 1`. | 173 |
| Grouped join on a range | A plain range group join: 7,087, because it sorted the whole history. With the common range of the subquery forms: 1,782 in a pass in which the rewrite took 580. | 274 |
| Prefix | One lookup per length, with `LIKE` tested again on each match: 2,031. The test is now skipped for a literal prefix followed by `%`; that step was not timed alone. The plan still makes five rows per shipment where the rewrite makes one. | 153 |
| Average of 30 days for 7 outer days | A range search and a division per outer row: 2,317. One threshold per lane and day (`domain_range_join`): 617. Without other load, at 300,000 a day: 251, against 422 for `319dbab` and 87 for q01. | |
| Shipments of a week with a disputed invoice | The invoice scan read all history, because containment predicted that a filter on `shipment_id` would pass most rows. Clustered columns now carry the fraction of blocks that filters leave. At 50,000 a day: 40 for 45 days, 31 for 900. | |

## Wrong guesses

- The prefix rule never won at first. `LIKE` between two tables was estimated at 20% of all pairs, so both plans paid for 20 million rows.
- "Each point lies in one period" gave a selectivity of 1 for the one-row limits of a common range, and moved q13 from 4,416 to 11,072 streams. It now
  needs nine periods per key.
- Giving counts a histogram also shrank their estimated width, which turned q12's repartition into a broadcast. The width stays as it was.
- `s.t - p.t <= d` became `s.t <= p.t + d`, which looked like the end of an interval and read the whole history twice. The shift now moves to the outer side.

## Prefixes, floating-point distances and other phrasings

The longest prefix took 4 to 5.3 times its rewrite, and floating-point distances and `<= ALL` were quadratic. After those fixes a model wrote 31 further
phrasings, of which 12 exceeded a timeout of 2 s and three took 4 to 8 core-seconds. Figures are CPU ms at 300,000 shipments a day, the best of up to 8
executions on a busy machine.

| Change | Form | Before | After |
|---|---|---|---|
| A fast path for `left(text, column)`. The guess above blamed the five rows per shipment, but boxed calls were 40% of the time. | Prefix by `DISTINCT ON` (rewrite: 98 to 119) | 348 | 228 |
| Also `PrefixBindings`: 10,000 bindings instead of 300,000. It gains nothing if the longest prefix is as long as the texts. | Prefix by `LATERAL` | 478 | 110 |
| `LIKE` with a final `%` cannot fail; `position` and `left` become `starts_with` | Join on the greatest prefix; `position`; `left` | timeout; timeout; 387 | 80; 69; 69 |
| `ExtremeRows` reads the condition of the anti join | Exchange rate by `>= ALL` | 2.4 billion estimated pairs | 244 |
| It starts from the more restricted row: "no row between" is symmetric | Next shipment by `<= ALL` | timeout | 335 |
| Exact bounds of a rounded distance | Nearest floating-point value, without and with ties | not timed | 300, 447 |
| A kernel for the clamp, and no NULL branches under `min` | The same | 300, 447 | 173, 277 |
| Buckets of floating-point values | Join on a range | timeout | 46 |
| `JoinsToSubqueries` | `LEFT JOIN ... IS NULL`; `row_number`; `DISTINCT ON` | 3,889; 7,309; timeout | 63; 112; 680 |
| `LimitBranches` | Row comparison; nearest other row | timeout | 187; 470 |
| A tolerance may read the outer row | Within 0.01% | timeout | 82 |

Two designs were not built. An as-of join on the prefixes would help however long they are, but took 109 ms by itself, as much as the whole
rewrite. A slightly wider floating-point range with the original test as a residual is simpler than exact bounds, but no range join accepts a residual.

The planning test for the nearest other row showed that the branch for a NULL outer value joined each such binding with all rows of its key.
A limit that reads only some columns of the domain is now applied per key first.

## What remains

Either key grows 12.8 to 15-fold, and its rewrite 12.9 to 13.6-fold. Its result grows 14.6-fold, and the matches of the second key 64-fold. At the small size
a runtime filter on the amount removes three quarters of the probes; at the large size the plan repartitions without one. A filter on the hash of both
columns was not built.

The exchange rate by `row_number` takes 7.3 times its rewrite. The rewrite keeps the per-key limit and the window above the as-of join, although each
partition then has one row. Removing them for a known key was not tried.

The longest prefix written with `NOT EXISTS` is linear, but takes about 5 times the rewrite. A join on the overlap of two intervals still tests all pairs.

The distinct-count sketch has a standard error of 3.3%, so `FindRepeatedKeysFirst` counts repeats only above 6.5% of the rows. Below that it still
assumes none: trusting the sketch would change the plan of a really unique key by chance.
