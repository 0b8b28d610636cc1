# Fitting the memory budgets into the heap

Each budget was a fraction of the heap in its own class: queries 65%, write buffers 25%, recent rows and delete marks 25%, caches 18%. That is 133%, without the segments' descriptions.

| Option | Queries spill at; fail at | Buffers of a lone bulk write |
|---|---|---|
| Before | 40%; 60% | 25% |
| Scale all to a sum of 80% (not built) | 24%; 36% | 15% |
| Chosen: one pool of 60%, from which each takes what the others leave | 40%; 55%. Beside the heaviest writes: 24%; 30% | 25% |

Fixed shares would make every query spill earlier and every load write smaller segments, to allow for a combination that is rare.
Writes cannot spill and replicas cannot refuse a logged entry, so they report their use and poll their limit instead of reserving.

One node with `--cores 1` and a heap of 2 GiB, 5 million rows; CPU seconds of the process, in alternating runs on a busy machine, after one warm-up each:

| | Before | Pool |
|---|---|---|
| A self join on a nearly unique code, as in q11 (76 MB, no spill) | 0.87, 0.84, 0.62 | 0.93, 0.79, 0.62 |
| `CREATE INDEX` | 2.95, 3.06, 2.54 | 3.51, 2.48, 2.70 |

The old budgets were not seen to fail: joins, table copies and `string_agg` together (`all_budgets` in [dashboard_stalls.md](../execution/dashboard_stalls.md)) caused no
`OutOfMemoryError` before or after. What exhausted the heap was memory that no budget counted:

| Unreserved memory | Seen | Now |
|---|---|---|
| A plan search | 37 MB for 250 subqueries; 20 of them filled the heap | After 100 ms it reserves 512 KiB per 10 ms, up to 64 MiB |
| The result of each text function | 40 queries of 300 concatenations ended two nodes | The functions of one projection or filter share 16 MiB |
| The batches in flight of a wide result | 100 exports of 1,500 columns: 1,380 MB live, 596 MB reserved | Ten batches are reserved; 67 of the 100 got 53200 |
| `string_agg` in a range join | A caught `OutOfMemoryError` | 53200 |

A limit on the number of long plan searches would need no estimate of their size. It was rejected because a dashboard's plan that met one pause of the collector would then queue behind all of them.
