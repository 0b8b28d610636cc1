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
workers, about a third of a core at 0.25 ms a message. Only the coordinator probes early (after
150 ms); workers probe each other once a second, and only for attempts older than a second.

## Lost stop messages and last frames

Attempts first relied on broken connections alone to learn that a peer was gone. Reading the code showed two gaps. A node that
is silent for 1 to 6 s counts as unreachable and gets no stop message, but keeps its connections, so it waited forever for
senders that had stopped. And a connection that broke before the receiver's attempt started lost frames unnoticed.

Three clients ran a query with two repartitions on three nodes, while one node was paused four times for 1.8 s. All answers were
right, but that node kept 10 attempts and 51 MB. A query with one repartition did not leak: its senders finish without the
paused node. Repeating the stop message would have closed only the first gap. Instead, slow attempts ask their coordinator and
senders whether they have ended (`AttemptInquiry`), in one message per peer. The same run then left no attempt.
