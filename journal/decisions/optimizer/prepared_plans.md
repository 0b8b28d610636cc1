# One prepared plan

## Problem

Three caches held plans for queries: by bound plan, by text, and the planning nodes' replies. They hid values in three ways. None hid a date that decides a partial index,
and a parameter with a cast made a portal query plan at each execution, in 2 to 3.5 ms. A placeholder was a call whose value was filled in before the plan was sent, so every node decoded the whole plan for every request.

## Options for dates

| Option | Assessment |
|---|---|
| Optimize two days, and infer that the differing constants move with the day | Induction, not proof: a partial index, a month's start or a change of time zone offset breaks it. Not built |
| Ranges with symbolic ends in `RangeAnalysis` | It would serve q02 too, but every comparison of two ends becomes undecidable. Not built |
| **The date is an opaque parameter; only estimates and partial indexes see its value, and guards repeat those two decisions** | Right by construction. Chosen |

[The earlier entry](plan_cache.md) expected that a query without its dates reads the whole history. That holds only where a range is derived from a range. An equality already passes
its parameter into a subquery. All five portal queries and 11 of the 14 templates got a plan for all days; q02, q11 and q13 keep a plan for each day.

A generic plan is accepted by comparing it with a plan for the same values, once for each class of values that its guards tell apart. One verdict for the whole statement would be wrong:
for `status = 'closed'` the plans agree, but for `'open'` only the specific plan can drop the conjunct, and so use a partial index without that column.

Only constants that have differed between two executions are hidden. Hiding all would also hide `count(*) > 1` and `rank <= 3`, which rewrites need, and the whole template would be rejected.

## Plans on other nodes

The finished plan is divided once more, into a template and arguments, by pure substitution. So the plans of two days, or two searches, can share a digest without any assumption about the optimizer.

| On a miss | Assessment |
|---|---|
| Fail the attempt, and retry with the plan | Keeps the bound, but repeats the work of all other nodes |
| The node fetches the plan from the coordinator | Another endpoint, and the first query of each plan waits a round trip |
| **Include the plan until the node has accepted it; after an eviction send that request again** | A new plan costs no round trip. The bound's term for requests doubles |

## Measurements

Core-ms of all threads but the JIT compiler's, and bytes between nodes, for one query. 45 days of 40,000 shipments with both indexes, the result cache off, one client, equal answers.
`2d9d8493` and this build ran at once on three cores of a busy machine, in alternating blocks. Each cell is the median of the last three of five or seven rounds.
Rounds differed by 10 to 30%, and some by twice, so only larger differences count. The four nodes had one core and one replica each, and were not fully compiled. The new build also had the other changes of its day.

| Before, after | One node: CPU | Four nodes: CPU | Four nodes: bytes |
|---|---|---|---|
| p01 to p05 with typed parameters | 0.85, 0.88; 1.05, 1.09; 0.77, 0.74; 0.77, 0.88; 1.16, 1.24 | 5.9, 5.9; 7.6, 6.3; 4.1, 3.7; 5.1, 5.4; 7.7, 8.1 | 2,949, 1,218; 3,280, 1,726; 2,016, 1,162; 2,056, 973; 3,107, 1,571 |
| The same with casts | 3.5, 0.94; 4.1, 1.04; 2.2, 0.61; 2.2, 0.71; 3.5, 1.12 | 10.4, 7.0; 10.8, 6.9; 6.3, 3.4; 6.9, 5.1; 11.4, 6.7 | As above |
| The same as literals | 3.6, 2.9; 4.0, 2.0; 2.7, 1.2; 2.8, 1.4; 4.2, 2.2 | 11.0, 8.9; 9.4, 7.7; 7.2, 5.4; 6.2, 5.1; 9.8, 8.7 | As above, but see below for p01 |
| q01 | 6.5, 5.0 | 16.3, 13.2 | 174,600, 169,100 |
| q02 | 11.8, 11.3 | 39.9, 36.4 | 39,500, 29,500 |
| q03 | 5.4, 4.7 | 22.3, 19.7 | 16,700, 10,200 |
| q04 | 4.1, 2.9 | 11.4, 12.3 | 17,800, 14,000 |
| q05 | 4.4, 1.8 | 14.6, 11.5 | 8,100, 4,200 |
| q06 | 3.7, 3.8 | 13.9, 14.1 | 193,500, 188,600 |
| q07 | 5.7, 3.8 | 17.6, 17.0 | 50,600, 47,000 |
| q08 | 4.8, 3.2 | 11.6, 11.2 | 22,200, 19,000 |
| q09 | 4.3, 2.3 | 12.3, 10.2 | 5,100, 3,000 |
| q10 | 4.6, 3.8 | 14.6, 14.7 | 134,900, 130,000 |
| q11 | 38, 38 | 61, 58 | 1,322,000, 1,316,000 |
| q12 | 4.4, 4.1 | 11.2, 12.3 | 118,900, 114,400 |
| q13 | 19.3, 17.8 | 46, 45 | 39,100, 23,300 |
| q14 | 16.7, 11.2 | 45, 35 | 96,700, 80,500 |
| A lane between two timestamps that never repeat, so that the guards run each time | 0.52, 0.57 | 2.6, 2.9 | 751, 333 |
| A query that never repeats | 1.17, 1.13 | 3.9, 4.4 | 1,175, 1,225 |

The column for one node is the gain of the coordinator's cache alone, and the bytes are that of the digests alone. The digests saved no measurable CPU time: the first row is within the noise.
The last two rows may be a tenth slower.

The literal p01 first sent 10,550 bytes in place of 2,921. Its key was an `integer` constant for a `bigint` column, and such a parameter was not passed into the subquery, so the plan lost its limit.
Parameters are now widened, and a hidden key is compared by cost with a known one. It then sent 1,452 bytes against 3,129, in one short run. The table was measured before that change.

## Where a portal query's time goes now

Shares of the Java samples on four nodes, with typed parameters. They exclude the kernel and thread switches.

| Coordinator | Share | Fetch service | Share |
|---|---:|---|---:|
| Operators, with their requests | 42% | Operators and storage | 48% |
| The snapshot | 10% | Of those, opening scans | 14% |
| Finding and binding the plan | 11% | Decoding the arguments and options, and binding | 11% |
| Encoding the arguments and options | 5% | Building operators | 5% |
| Compiling expressions, more than half of it for arguments such as `$1 - 30` | 4% | Of that, compiling expressions | 0.4% |

After this profile, keys are sent as plain values, the choice of a function's overload is cached, and the search path is parsed once. Their gains were below the noise.

## Not built

- **Compiled expressions by digest.** They own buffers and are specialized for their constants, so they would need a pool and a second, unspecialized form.
  Compiling was 0.4% of a fetch service's samples, and about 3% of a worker's on q01 to q08.
- **Deleting remote planning.** On 192 coordinators even a cache by template misses one query in eight, and q02 still needs a plan for each day. Only its cache of replies is gone: a planning node now binds each request, while the coordinator does the same.
  That was not measured at scale.
- **Prepared writes in this cache.** Their local plans are compiled and own buffers, so they belong to one session.
