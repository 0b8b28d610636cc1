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

## What remains

The distinct-count sketch has a standard error of 3.3%, so `FindRepeatedKeysFirst` counts repeats only above 6.5% of the rows. Below that it still
assumes none: trusting the sketch would change the plan of a really unique key by chance.
