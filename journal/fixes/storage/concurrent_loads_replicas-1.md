# Concurrent loads, or one large row, exhausted a small heap

Bugs replicas-1 and replicas-2, found by an independent tester (a model).

**Symptom.** Twelve sessions that each inserted 64 MB ended two of three nodes with `--memory 512m`. Rows of 60 MiB, one at a time, ended a single node.

**Cause.** Heap dumps of the first case showed four things that no budget counted:

| What | Of a heap of 384 MB | Fix |
|---|---|---|
| An array of a chunk's size, 1 MiB, takes a whole region of 2 MiB | About 100 MB | Chunks have 896 KiB |
| Two copies of each chunk that waited for the sending window | Up to 70 MB | A chunk is cut and encoded when it is admitted |
| The batches of paused senders. A query leaves its admission slot with its first rows, so their number is not limited. | About 60 MB | A sender of wide batches reserves six times their size |
| Entries that are being sent, logged and replicated | About 40 MB | Write buffers leave 48 MB of their limit, and at most half |

Nodes still ended with the first fix and a limit of ten chunks in flight for each write, and with the first two fixes. With all four, no node ended in five runs, nor in one of 36 sessions with `--memory 1g`.

A row is copied about ten times between its query and a replica's file. Its limit is now a twelfth of the gateway's heap, which is the former 64 MiB from `--memory 1g` on. Ten rows just below
the limit were stored with 512m and with 1g.

**Test.** `SmallHeapLoadTest`.

**Cost.** Of twelve such loads, up to three got 53200. Loads write smaller segments: by a quarter with `--memory 1g`, and by 6% with 4g. Nodes below 1g refuse rows that they sometimes stored before.
