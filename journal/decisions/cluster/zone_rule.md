# One zone rule for founding, repair, balancing and removal

Closes item 1 of issue 35.

## Problem

Placement knew only node ids and replica counts. Computed for 192 nodes, the loss of a contiguous third left 20 or 21 of 64 shards without any replica.

## Decision

One number decides everything: the count of a group's *misplaced* members, which have no zone or exceed the limit of theirs (`Zones`). Founding minimizes it,
a correcting move lowers it, and no other move may raise it. The exception is a move off a leaving node for which no node preserves it.
Without zones the number is the same for every placement, so such clusters follow the same rules as before.

| Question | Chosen | Rejected |
|---|---|---|
| A node without a zone | Misplaced, so it attracts no replica of a zoned node | A zone of its own: one forgotten option would silently end the protection |
| When adoption moves replicas | Once every host has a zone | At once: the first labelled node would attract a replica of every shard |
| A lost zone | No rebuild while several of its nodes, and more than half, are down, and for one replacement delay afterwards | The rule alone: it prevents a rebuild only with three zones, and the first node to return would receive the whole zone's data |
| Founders that cannot obey the rule | Refused | A warning: the operator believes that the cluster is protected |
| A running cluster that cannot | As close as possible, and reported | Refusing a start: adoption passes through such states |
| Four or five metadata members that cannot | Shrink to three, one member at a time | Two members in one change: the recovery protocol was not simulated with that |

While the metadata group passes through four members in three zones, one zone holds half of it.

The rejected options were reasoned about, not built. Copysets were not tried.

## Queries

`ZoneSelector` keeps a query in one zone only if no node then has more workers than cores, or than it would have had anyway. Always doing so would run
a large query on a third of the cores. Sorting each replica list by zone would have needed no selector, but puts every cached aggregate into the first zone.
The shared scheduler's central choice still ignores zones. No traffic between zones was measured.

## Results

`ZonePlacementTest` checks the rule and the balance after each of 50 random changes, for 20 seeds and three layouts, on the planner alone.
In `ZoneHistoryTest` (nine processes and the clients on three cores, one run) the longest time without a multi-shard commit was 3.6 s after the kill of a zone, and 2.0 s after a cut.
