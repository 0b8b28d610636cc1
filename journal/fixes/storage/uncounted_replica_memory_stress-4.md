# Replicas held state that no limit counted

Bugs stress-4 and stress-5, found by an independent tester (a model).

**Symptom.** After `ADD COLUMN` on a table of 101 columns, 1,700 small inserts in one transaction ended a node. So did 800 tables of 200 columns and 32 rows,
and the cluster did not start again.

**Cause.** Until a write with an added column commits, each write becomes a segment and kept a copy of the descriptor. A table had a descriptor and a vector for each
column on each replica. Up to 16,384 segments had a decoded header, whatever its width. The limit on recent rows saw none of this, and was
sampled once a second.

**Fix.** Equal descriptors are shared, and the rest is counted:

| State | Limit |
|---|---|
| The vectors of recent rows, with their fixed size | That of recent rows, so small tables are flushed |
| The stamp of each write, and the segments of writes with added columns | That of recent rows and delete marks |
| The heap that a table needs after all compactions | 15% of the heap; then a leader refuses the first write to another table |
| Chunks | 50% of the heap, and half of that for one write |
| Decoded headers | 5% of the heap; the oldest is released |

A leader also measures again as soon as the entries that it has admitted could have filled the remaining room.

All refusals precede the log. Counting more in a transaction's replicated size would have rejected prepares that released builds acknowledged. Refusing tables by
the heap of all segments was rejected too: a node with a few very large tables could then not fill a temporary one.

A refusal also failed the small commands of other transactions that shared the entry, even rollbacks. A gateway now sends each command of a refused entry again by itself.

**Tests.** `WriteMemoryLimitTest`, `RefusedWriteTest`. The latter failed once on a fast machine: its 1,500 columns were one instance, which an entry encodes once, so 400 entries
were too small to trigger a measurement, and all passed within one period of the timer. With the timer disabled it failed again. It now has distinct columns, as every
SQL table has, passes without the timer, and still fails if a refused entry is not repeated.

**Cost.** A node with a heap of 384 MB and 8 replicas holds about 700 tables of 200 columns with rows. Wide segments take more from the memory of queries than before.
