# Plans on an index

## Problem

An index puts each ordinary key on one shard, but its spread keys (about 60 lanes with 60% of the rows) are everywhere. A hash exchange
would move only those rows, but open 64 x 64 streams at 0.45 ms of CPU each. On 192 machines q01 took 1,474 round trips and q02 6,018.

Unless stated, CPU is operator milliseconds per shard: 4 local nodes, 8 shards of 78,125 shipments a day, cache off, three alternating
runs on a quiet machine. Streams are counted from the plan for 64 nodes (`optimizer/src/test/plans`).

## The physical property

| Option | Result |
|---|---|
| Split each query into a union of ordinary and spread keys | Not built. It doubles the memo and the operators, and needs a second scan or a spool below each split. |
| A distribution "hashed except for these keys", and an exchange that passes other rows through | Chosen. The *relay* is one of the workers, so "collected on the relay" is a distribution too, and every keyed operator runs on it unchanged. |

| Streams | q01 | q02 | q03 | q05 | q06 | q07 | q08 | q12 | q10 | q13 |
|---|---|---|---|---|---|---|---|---|---|---|
| At the start | 1,408 | 5,952 | 1,291 | 388 | 3,850 | 3,225 | 388 | 1,390 | 1,866 | 4,416 |
| Index by lane; for the last two by customer | 256 | 192 | 193 | 128 | 192 | 192 | 192 | 192 | 320 | 448 |

The index by customer hardly changes q10's operator time (6.9 to 8.5 ms against 7.6 to 9.4); its gain is the exchange of a day's rows. q13
takes 31 to 36 ms instead of 59 to 65.

The cache needed no change for growing spread keys. They are part of a subplan's fingerprint wherever they matter, and input digests are
computed per shard, so a row that moves changes the digest.

## Range joins on a spread key

| Option | Streams | q02, ms | Verdict |
|---|---|---|---|
| Buckets and a hash exchange, as without an index | 5,386 | 71 to 81 on the table | |
| `bounded_average` | Not counted | 16.6 to 19.9 | One more stage on all workers, and only for comparisons with an average |
| Workers publish their ranges, then exchange the overlaps | | | Not built. It needs no knowledge of the placement, but always two rounds. |
| Totals per time slice, rows sorted | 192 | 26.8 to 30.2 | |
| The same, runs merged | 192 | 16.3 to 17.6 | Chosen |

Because the preferred shard of a row is a known function, one round suffices: a row that is elsewhere travels with the totals. The answer
never depends on the placement. The totals of the 29 common days are rows of the same join, which saved a hash join and 128 streams (320
before). Slices of one minute would send about 100,000 totals to the relay, and one slice per shard and day would turn
a daytime peak into skew, so there are three.

The sort itself was a small part of the sorting operator on ordered rows. Its cost was about 25 fresh arrays of 1.25 MB; the merge writes four.

Without an index, an exchange can place rows by slice too (commit "Exchange the frequent keys of a range join by time slices"). It took 70.5 to 78.6 ms
against 71.4 to 80.6 for buckets, with 5,002 streams instead of 5,952 and a skew of 1.06 instead of 1.26, but it adds two stages. It was
reverted on a noisy measurement that showed more CPU; the tie does not justify restoring it unmeasured on 64 machines.

## Costs

The first plans on 192 machines took 448 round trips for q05 and q08 and 765 for q07: with cheap streams, the search added semi-join reductions,
each a gather and a broadcast ahead of the scan. Under load, q04 with one stage on all workers had a median of 108 ms, and q09 with three and as
little CPU 199 ms. A stage on 64 nodes now costs 34 ms, and those reductions are gone. q07 keeps its reduction, which needs no exchange
if each worker excludes only the keys with NULLs that it has found itself.

- The long-stage penalty made one gather cost 60 ms, so three parallel gathers lost to 256 streams into four workers. Streams now count without it.
- With the measured 12 ns a byte, q04 took 260 streams instead of 64 to relieve the coordinator. Weighting the load of streams 1.25 times restored it.
- Weighting it twice sent q10's rows through two exchanges. Weighting bytes twice as well chose `bounded_average` without an index, which
  [measured slower](../execution/range_joins_at_scale.md#on-192-machines).
- Invented statistics without NULLs gave other plans for q06 and q07 than real ones. Check a change of costs on loaded data too.

Three later plans joined a subquery with its domain, which removed almost no rows:

| Plan | Cause | Change |
|---|---|---|
| q06 on one node, [a fifth more CPU than 0.1.0](../benchmark/comparison_with_0_1_0.md) | Each day is sorted by lane, so one day's lanes were credited with skipping six days of seven | A key with 100 rows per value skips no days |
| q10 before the range of the partial index: 3,483 round trips on 192 machines | Only this form ended on ten workers, from which a broadcast is cheaper than from one | Every broadcast of 32,768 rows or more may use several relays. The estimate fell from 519 to 399 ms. With a limit of 1,000 rows, q11 and q14 got a further stage too. |
| q13 in the first week of the partial index: 14,692 streams instead of 4,416 | The domain came from the index, and the form won by 2% | On several nodes, such a form must win by 5% |

The last was found by planning all templates for days around the index's bound. It probably explains the 19,330 round trips of one q13 at 2 TB.
One q08 with 514 round trips instead of 258 was a second attempt.

## Suggestions

Planning hypothetical indexes while queries run would tax every node. The view instead parses the logged texts when it is read: 0.7 s for five
templates on a cold node. For the index by customer it estimated 10.4 bytes a row for six columns; with a seventh, 16 were measured.

## Open

- An ordered window over a spread key still repartitions all rows. A median [no longer does](../execution/ordered_aggregates.md#on-an-index).
- So does a range whose length is not a multiple of 8 hours.
- q09 needs two stages on all workers, although its first reads one shard of the index.
- Without an index, q10 still exchanges a day's rows.
