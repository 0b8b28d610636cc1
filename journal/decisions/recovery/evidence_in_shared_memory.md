# A copy of the evidence in shared memory

Narrows N5 and N1. An old image of one metadata member and the empty disk of a second lose a commit that only those two held.

| Option | Result |
|---|---|
| Wait for an operator whenever an empty member and a rebooted one are a majority | Rejected: a power failure that breaks one disk would need an operator, who can tell no more than for N2. |
| Wait if the empty member's sync record is ahead of all logs | Rejected: a leader that loses its disk with an uncommitted entry leaves the same. |
| Add the committed position to the sync record | Rejected: release 0.3.0 could not decode the record after a rollback, and data nodes have none. |
| A second file with the node's evidence | Chosen. It names only committed entries, so it stops no intact cluster, and the gate needs no new rule. |

A node whose directory has a metadata replica and a cluster id does not merge the copy. Its sync record already shows a rollback, and with the copy `confirm-disks --force` could not start it.
