# Rolling restarts and upgrades

Closes item 5 of issue 35, and the part of item 4 about a returning node.

## Problem

Every new metadata leader raised the cluster version to the minimum of its build, so a later build could have ended the rollback by itself.
A node that got SIGTERM drained only its own sessions: a result that another node was streaming failed with "lost its connection", as `ShutdownTest` showed.
A restarted node got its full share of the queries with uncompiled code.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Where a node's build is known | In its heartbeat. A node that races with the finalization exits at its next heartbeat. | In the logged node descriptor: each start would change the topology, and a stopped node's entry would say nothing about its next start |
| Refusing the previous build | The directory's format version follows the cluster version | Only in the log's replay: an unknown layout can precede the version, and looks like corruption |
| Plans between two builds | They are formats like any other, with a golden file | Running a query on one build: the first upgraded node could not serve unless it had every shard |
| The second build of the test | Compiled in the test from three edited sources | A system property that pretends a version: it would be product code only for a test |
| Load on a cold node | None for five warm-up rounds, then whatever it finishes without a backlog | Lower replica weights: the fair share and fixed replicas override them. None until the warm-up ends: minutes without its capacity. |
| A start of all nodes | No diversion unless most data nodes have run 10 s longer | Always diverting: equally cold nodes would pass their backlog around |

Stopping and cold nodes both use the existing list of suspect nodes, so the query path has no new rule.

## Results

Three nodes of one core and the driver shared three cores, with 800,000 shipments, 600 dashboards a minute and 500 changed rows a second. In one run of 130 s,
which contained a `cluster restart` of 69 s, dashboard p99 was 597 ms, and 760 ms in the worst 10 s. No statement failed; four were sent again after their own node closed the connection.
The p99 of the changes was 6.5 s. In that run the second node handed all its groups to the one that had just restarted; a handover now picks at random
among the members that queries do not avoid, which was not measured. There is no run without the steps for cold nodes, so their own gain is unknown.

## What failed

The test first compared replicas through a gateway that reached one node at a time. A read of the metadata needs a majority, so that gateway could not start a statement.
It now reads on each node, and checks by the attempt counters that no other node took part.
