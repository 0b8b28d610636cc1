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

**Limits.** A shard with one replica has no peer, and two logs without a common index conflict only by their terms, or if one has a commit beyond the end of all others, of which there must be two.
A shorter foreign log with lower terms looks like a lagging replica, and is replaced. Foreign directories win if they are the majority and no metadata member has their shards.
A deposed leader that logged both its own copy of a prepare and that transaction's commit looks foreign; its node needs an empty directory.
