# A surviving log whose other voters have left

Closes the simulated schedule with seed 23164.

## Problem

A group moved from the nodes 1, 2, 3 to 3, 4, 5 while node 3 was away, and then 4 and 5 lost their disks. After `accept-data-loss` all three started from the log of node 3,
whose voters were 1, 2 and 3. Node 1 was retired, but node 2 had only deleted its replica. The voters that were not retired therefore still looked like a quorum,
the group was not reduced, and no election could succeed. Shards have the same fault.

## Decision

After an accepted loss, a voter of the surviving log counts as *departed* if neither the newest known configuration nor the topology names it, and it answers that it has no replica.
If the log has no quorum without the departed voters, the group is reduced as it is for abandoned ones. Two limits keep that safe:

- A silent voter is not departed, since it may run its replica. The gate waits for it, and names it.
- The set is void once the log has an entry of the new era. Otherwise a departed node that joins again could be excluded during a later election.

## Rejected, without being built

- Forcing the configuration that the departed nodes recorded as their successors: a node that hears none of them would force another one.
- Reopening the deleted replicas: placement follows the topology, which does not name those nodes.
