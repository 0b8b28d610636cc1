# Other phrasings of a query

The benchmark's templates compare a `date` column with literals. Analysts do not, and on a long history a predicate that does not
prune reads every segment. `bench/compare_phrasings.py` rewrites each template in eleven ways. Times here are from a busy machine;
[the record of release 0.1.0](../benchmark/release_0_1_0_figures.md#other-phrasings) has the later ratios.

| Phrasing | Before | Cause | Change |
|---|---|---|---|
| `shipped_at::date` on both sides of a correlation | q01 2.6, q06 4.8, q10 2.4 times slower | The range `[d, d + 1)` of timestamps mapped to two days, so the outer day was no constant | An exclusive end moves by one unit before it is mapped; functions with one value are folded |
| `date_trunc` likewise | q01 11, q06 74 times | No range was inferred for a function other than a cast | Inferred for every function that constant folding inverts |
| q07 with `IS NOT NULL` | 4.3 to 6.5 times (quiet machine) | The estimate kept the column's NULL fraction, so the plan removed keys with NULLs and expected few rows to remain | The filter clears the fraction: 3.2 to 4.3 times. The template is fast only because a NULL decides most of its rows |

A variant of q01 on 1,900 days of one shard, where the original took 100 to 170 ms, showed more:

| Phrasing | Before, ms | After, ms |
|---|---|---|
| `s.ship_date - p.ship_date BETWEEN 1 AND 30` | Over 5,000 | 77 |
| `s.shipped_at - p.shipped_at <= INTERVAL '30 days'` | Over 5,000 | 81 |
| `current_date - ship_date = 10` | 773 | 107 |
| `shipped_at::date IN (a, b)` | 4,011 | 70 |
| `ship_date = (SELECT day FROM parameters)` | 809 | 75 |
| `ship_date = (SELECT max(ship_date) - 3 FROM shipments)` | 860 | 131 |
| `to_char(ship_date, 'YYYY-MM-DD') = ...`, `ship_date::text = ...` | 3,600 to 3,800 | Not changed |
| `extract` of year, month and day | 994 | Not changed: only the year prunes |

## Time zones

JDBC sets the session's zone to the client's, and nothing that involved `timestamptz` was pruned unless that zone had a fixed offset.
A conversion decreases where the offset changes, so a binary search for a bound may find one of several. Adding a wider range beside
the original predicate is always valid, but keeps a conversion per row and gives no constant day. Instead the bound is accepted if
the comparison has the expected value on both sides of each nearby change. That holds for whole days in all but a few zones, such as
St. John's, which set its clocks back at 00:01.
