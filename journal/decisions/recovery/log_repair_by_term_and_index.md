# Repairing a log entry by entry

Closes F3. [The manual](../../../docs/raft-log.md#repair) has the steps.

## Problem

Node 3 lagged. Nodes 1 and 2 each had one corrupt record, in different entries. Both truncated their logs there, and the cluster failed with XX001,
although each entry had an intact copy and both nodes had the state in memory.

## Options

| Option | Result |
|---|---|
| Only save a snapshot before the restart | Does nothing for nodes that find the damage at their start. Kept as the first step, because it alone covers the same entry being corrupt twice. |
| Keep holes in the live log, and overwrite them in place | JRaft and the gate would have to know about holes, a peer could choose such a log as its source, and the write endangers the intact records of the page. |
| **Rename the damaged log, and rebuild a new one from it** | The live log is always a valid prefix, which the gate treats as an old disk. Nothing is deleted before it is copied or the gate has decided. |

The rebuild also replaced the separate code for corruption that a snapshot covers, and the deletion of a log whose snapshot manifest is corrupt.

A corrupt record's term is unknown. It follows from equal terms on both sides, or from the sync marker for the last one. Otherwise the request names the next intact position,
and Raft's log matching makes the answer the same entry. Asking by index alone could insert another leader's entry.

JRaft stops applying and refuses snapshots once it has failed to read an entry, so the snapshot is saved after JRaft has stopped. A damaged replica answers no poll until it has asked its peers once,
because they would report a loss that is about to be repaired.

**Costs.** A repair needs disk space for a second copy of the log, and one round trip for each missing entry. A single replica with a corrupt entry now reports XX001 through the gate, so `accept-data-loss` can start it.

**Tests.** `DamagedLogTest`, `SnapshotBoundaryTest`, `LogDamageTest`, and the fault `CORRUPT_LOGS` of the history check.
