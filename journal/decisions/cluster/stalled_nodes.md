# Paused and slow nodes

## Problem

A coordinator pinged every node of an attempt from 300 ms on, and the transport gave a node up a second later. A pause thus cost about
1.5 s before the retry began, and a node that answered pings but barely computed was never left. In a plan with exchanges no node
reports before the straggler, so missing reports do not identify it.

## Options

The coordinator now asks each node whether it computes, waits for others, or has a replica behind the snapshot. Three policies were built
on that, in "Schedule a query with one request, by its measured cost":

- *wait* for the transport, as before;
- *retry* the whole query without the nodes that are silent or behind;
- *hedge*: start a second attempt without those nodes, or without the few that alone still compute, and take the first result.

Hedging a single task was not built. A worker both sends and receives in every exchange, so its copy would need all other workers to send
their rows again, which is most of a second attempt.

12 one-core nodes on one busy machine, 8 shards, 3 replicas, runs of 7 s, alternated, on three victims. Figures are the slowest query in ms.

| Fault | Load | wait | retry | hedge |
|---|---|---|---|---|
| `SIGSTOP` for 3 s | 12 dashboard queries a second | 2,118; 1,712; 1,659 | 685; 1,089; 732 | 999; 940; 795 |
| Runs for 10 of every 200 ms | The same | 1,021; 660; 847 | 631; 431; 1,156 | 344; 558; 375 |
| Runs for 5 of every 205 ms | 3 q02 a second | 5,198; 4,643; 4,959 | 2,151; 1,827; 664 | 978; 681; 625 |

In the second row no hedge started, so its differences are noise or the order of the runs: *wait* always ran first on a victim, and the
nodes may have avoided it afterwards. That flatters both later columns of the third row too.

## Decision

A stalled node causes a retry, which is as fast as a hedge and also works for a result too large to withhold. A shape that has never
completed gets no early retry, because a node that runs uncompiled code looks stalled.

Hedging past slow nodes, limited to 3% of the queries, was the default in "Retry past stalled nodes and hedge past slow ones, within a budget".
On 192 nodes at 2 TB and 2,000 queries a minute, that build had a dashboard p99 of 447 ms with indexes, but 5,054 ms without them, against
about 1,400 to 2,000 before. Two later runs without indexes had 1,355 and 2,357 ms at a fifth less CPU a query, so cold code probably started the overload.
What prolonged it was not isolated. These suspects were changed together:

| Suspect | Change |
|---|---|
| A hedge made all queries avoid the slow node for 2 s. At two thirds load that saturates the shard's other replicas, which are then avoided too | Hedging is off by default and affects only its own query. An avoided node is used once its peers are 1 s behind |
| The limit of 3 s on CPU time in flight counts a wide query until its slowest node ends | 10 s |
| Stages of several workers started at the fastest node, and so used the same workers | Only plans without such stages use the fastest node |
| Two slow samples raised a node's slowness four times as fast | Removed |

A test then showed that the same build stamped a coordinator's suspect nodes with the wrong clock, and so never avoided them.

The slow start of a returning replica replaces its initial slowness of 4.5, under which it still got heavy queries whenever its peers were
busy. Only its unit test has exercised it in isolation.
