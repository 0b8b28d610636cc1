# Comparing the shard logs of 0.1.0 directories

**Problem** (the rest of upgrades-6). With `--assign-cluster-id`, a data node's directory of another cluster passed if both clusters had the same topology.
With one such directory among three, a table of 100 rows returned 56 foreign rows, and 100 if the foreign terms were higher.

| Option | Result |
|---|---|
| A random value that links a shard to its metadata | Format 1 stores none. |
| Each shard's floor in the option's value | Two clusters that ran one script have equal positions. |
| Comparing rows or segments | Needs a common version, and compaction makes the segments of one cluster differ. |
| Comparing log entries | Chosen. Raft requires equal bytes at equal positions, and committed terms that never decrease. |

**Decision.** Before a directory gets its id, its node saves the term and checksum of a sample of each shard's entries. A node without a metadata replica opens no shard until
it has compared its sample with those of the other members. A verified directory wins a conflict, and otherwise the one with fewer conflicts. In a tie both wait. The other one keeps its files.

An entry counts as committed if the same log records its transaction's commit. The snapshot's index is not used, because a log can retain uncommitted entries below an installed snapshot.

**Second version** (issue 30, item 5). The first one let a shard with one replica pass, and let a foreign majority win. Three changes:

- Each metadata member saves what its commit log says about the shards: the last 1,024 positions of each, with transaction and version, and each table's column types. A log that contradicts them, or has a commit beyond the last one, stays closed.
- A majority decides nothing. A conflict that neither the commit log nor a verified directory resolves makes all sides wait.
- A directory without a metadata replica is copied before it changes, so that its rows survive also where it passes for a lagging replica. Before, a refused directory kept the wrong id, and its own cluster refused it too.

`ClusterIdAssignmentTest` starts four nodes on directories that 0.1.0 wrote.

**Limits.** The commit log of format 1 has no value that depends on the content of a row. If every replica of a shard is foreign, and its log matches all that the commit log retains, the cluster serves its rows after a warning.
A deposed leader that logged both its own copy of a prepare and that transaction's commit looks foreign; its node needs an empty directory.
