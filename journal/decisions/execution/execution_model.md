# Execution model: pull on virtual threads, one plan on every worker

## Problem

The starting design asked for push-based operators on a fixed pool, with exchange receivers that
spill. Three things had to hold together: every operator spills, the outer side of a subquery feeds
both the domain and the join back, and dashboards overtake long queries.

## Options

| Option | Outcome |
|---|---|
| Push, morsel-driven, shared hash tables | Not built. Every blocking step (backpressure, recursive spilling, waiting for a spool) becomes a state machine, and the target machines have one core, where shared tables gain nothing. |
| Pull, one single-threaded worker per core, virtual threads with CPU permits | Chosen. Blocking is a method call, and a runtime filter exists before the probe scan opens. Cost: a query cannot use more cores than there are shards. |
| Fragments as a tree, each with its own tasks | Rejected: the domain of a subquery leaves the fragment that holds the outer rows, and the answers come back to it, which is a cycle. |
| Every worker runs the whole plan, and spools belong to the worker | Chosen. The cycle becomes two fragments that read one spool. |

The first two were decided by reasoning, not by a measured comparison.

## Flow control

Spilling in the receiver would write the whole probe side of a large join to disk while the build
side is read. A one-way pause per stream avoids that, but pauses can deadlock. The argument that
they do not: all workers of a fragment read its exchanges in the same order, so the earliest
unfinished exchange always has every receiver reading.

Three holes in that argument were found by review before any test ran:

- A join with an empty build side skips its probe exchange. Every operator is now closed at its
  end, and a closed inbox discards its rows.
- Workers that wait for a shared broadcast build do not read their copy. A broadcast chunk now
  leaves the window at its first reader.
- A spool over an exchange may be skipped by one worker and needed by another. Such spools are now
  filled by a task of their own.

## Failure detection

Pinging every exchange peer of every query each 100 ms would be 640 pings a second per node at 64
workers, about a third of a core at 0.25 ms a message. The first version let the coordinator probe
after 150 ms and workers after a second; on 64 overloaded machines the control loop then took 6% of
each core. Now the coordinator probes after 300 ms, workers after 3 s, and any frame counts as a
sign of life.

An independent review found two more holes, both since tested: a node paused for a few seconds was
never told to stop its attempt, and a last frame lost before the receiver's attempt began left it
waiting.

## Range joins

A second range, percentiles, DISTINCT and a top-N by another column all use one wavelet matrix,
built a level at a time for a large batch of searches. A stored matrix with prefix sums would take
about 3 GB for the frequent lane at a million shipments a day.

A frequent key is split by position buckets (`RangeBuckets`). With a window of constant length both
ends fall in the same bucket modulo the length, so the outer rows move once. Windows of varying
length and as-of joins are not split.

Binary searches were 40% of a range worker's profile. For 205,000 searches in groups of 4,096, in
nanoseconds per search on the development machine and on a cloud machine: one at a time without
branches 44 and 131; 64 interleaved through arrays 25 and 59 (in use); 4 interleaved in registers
28 and 43. On the real query the searches still led the profile afterwards, so they are probably
bound by first-touch cache misses, which that test does not have.
