# Caching plans by shape

## Problem

On 192 one-core nodes, planning took 20 ms at the median and 74 ms at p95, and 56 and 148 ms for q02. Plans were cached by exact constants.
These are the hit rates that the 20,027 queries of one 10-minute run allow, if each goes to a random cache.

| Key | 192 caches | 4 | 1 |
|---|---|---|---|
| All constants | 11% | 51% | 57% |
| Template and day | 34% | 87% | 90% |
| Template | 88% | 99.7% | 99.9% |

Even a perfect cache on each coordinator would miss one query in eight, and those would be the tail. So the caches belong on the
[planning nodes](remote_planning.md). The phases take these CPU milliseconds, with the CPU's caches flushed and statistics without samples.

| After 5; after 300 runs of each template | Parse | Bind | Rewrite | Search | Encode | Decode |
|---|---|---|---|---|---|---|
| q01 | 1.2; 0.4 | 2.1; 0.9 | 3.9; 1.7 | 3.4; 2.1 | 0.7; 0.3 | 0.4; 0.2 |
| q02 | 1.3; 0.5 | 2.5; 0.9 | 11.2; 4.8 | 17.9; 9.8 | 1.2; 0.5 | 0.8; 0.3 |
| q03 | 1.1; 0.4 | 1.8; 0.6 | 3.8; 1.5 | 17.9; 12.2 | 0.6; 0.3 | 0.3; 0.1 |
| q09 | 1.0; 0.4 | 1.7; 0.6 | 2.7; 1.2 | 2.3; 1.3 | 0.5; 0.3 | 0.4; 0.2 |

## Options

| Option | Assessment |
|---|---|
| Substitute constants in a finished plan | Wrong: q01's plan holds dates derived from its day, and a partial index holds only some days. Not built |
| Hide all constants from the optimizer | Right, but without derived filters a query reads the whole history. Not built |
| **Hide the operands of numeric arithmetic** | Right by construction, and skips rewrite and search. Used only if the estimates and the cost equal those of a plan for known operands |
| **Replay the winners of an earlier search** | Right for any constants, because every rule runs on the query's own plan. Saves only part of the search |

With a new factor, `planning_ms` of q01 fell from 15 to 24 ms to 2.2 to 3.1 ms, and that of q02 from 53 to 61 ms to 2.2 to 3.4 ms, parsing
excluded (five runs each on a loaded machine, of which the first two miss).

| The search alone, with changing days: warm CPU ms, median of 40 alternated runs | q01 | q02 | q03 | q06 | q07 | q09 | q10 | q14 |
|---|---|---|---|---|---|---|---|---|
| Full | 1.8 | 7.5 | 8.8 | 2.7 | 2.9 | 0.8 | 1.8 | 4.5 |
| Replayed | 1.0 | 1.8 | 1.3 | 0.6 | 0.8 | 0.5 | 0.8 | 2.1 |

At 2 TB (`74281d7`, one run), the median of `planning_ms` was 6 ms. That includes the effect of overlapping the request with the snapshot.

Uncompiled code gains nothing from a replay. On one node without a warm-up, executions 14 to 44 of q08, q09 and q14 took 7.8, 10.0 and 34.0 ms,
against 7.1, 9.9 and 32.2 ms on an earlier build without these caches.

A replay could keep a plan that is bad for other selectivities. The shape therefore includes the binary exponent of each filter's rows and
the usable partial indexes, and a replayed cost that differs by a quarter leads to a full search. In `SearchReplayTest`, the cost stays within
10% of a full search's while the outer side grows from one row to a million.

## Lookups by key

A lookup had become 24% slower than in 0.1.0. Of its coordinator's samples, 4.8% computed the key of a plan that is never cached, 2.1% formatted
the plan for the query log, and 2.3% built the stack trace of the exception that ends every attempt (0.1.0 did that too). The first and the last are gone, and
the second now follows the reply. The changes were measured only together, and with all others since 0.1.0.

| Mean ms, three nodes on a quiet machine, alternated | The first 35 s | The next 10 s |
|---|---|---|
| 0.1.0 | 1.01, 1.01, 1.19 | 0.81, 0.76, 0.81 |
| `74281d7` | 1.67, 1.06, 1.68 | 0.82, 0.73, 0.96 |

Both ran without a warm-up. The slower start was not investigated.
