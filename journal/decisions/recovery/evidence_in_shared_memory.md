# A copy of the evidence in shared memory

An attempt to narrow N5 and N1 (`44d1772f`), which was undone before any release. [A narrower one](commits_in_shared_memory.md) replaced it. An old image of one metadata member and the empty disk of a second lose a commit that only those two held.

| Option | Result |
|---|---|
| Wait for an operator whenever an empty member and a rebooted one are a majority | Rejected: a power failure that breaks one disk would need an operator, who can tell no more than for N2. |
| Wait if the empty member's sync record is ahead of all logs | Rejected: a leader that loses its disk with an uncommitted entry leaves the same. |
| Add the committed position to the sync record | Rejected: release 0.3.0 could not decode the record after a rollback, and data nodes have none. |
| A second file with the node's evidence | Built, and undone. It named only committed entries, and the gate needed no new rule. |
| Keep N1 and N5 as known issues | Chosen at that time. |

Each node wrote the file ten times a second. A data node, and any node with an empty directory, merged it at its start.
A node with a metadata replica did not, so that `confirm-disks --force` could start it.

## Why it was undone

The copy also outlasts a deliberate restore. That broke documented procedures, whereas N1 and N5 need several faults at once.

- [erasure-1](../../fixes/recovery/restored_node_fenced_erasure-1.md): a restore from a file backup lost rows without an error.
- [erasure-2](../../fixes/recovery/stale_evidence_stops_upgrade_erasure-2.md): a rolling upgrade stopped the cluster.
- [erasure-3](../../fixes/recovery/evidence_copy_overwritten_erasure-3.md): the copy did not keep its own promise.

## What a next attempt must solve

- A removal or an abandonment from a discarded history must not fence a restored node. Merging only the mark would avoid that, but seed 5096708 of the simulation loses an abandonment.
- The copy must prove nothing once a process has run on the directory without it. The sync record has a token for this.
- A start on an old disk must not lower the copy, but an accepted loss or `confirm-disks --force` must.
- The simulation passed 50,000 seeds with the copy. Test also a restore of all nodes across a change of membership, and a return to an older release.
