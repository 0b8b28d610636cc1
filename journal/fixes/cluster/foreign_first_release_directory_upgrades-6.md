# upgrades-6: a 0.1.0 data directory of another cluster was admitted

Found by an independent tester (a model). At an upgrade, one node started on the directory of another cluster. Queries returned its rows, and with higher terms it replaced the majority's commits.
This is fixed for a directory with a metadata replica, and in part for the others.

**Cause.** A directory of 0.1.0 has no cluster id, and a missing id matches every cluster.

**Fix.** Each registration of a node has a random nonce, and the metadata state keeps the last two of every node. So two replicas of one cluster share a nonce, wherever their snapshots end and however
long one node was down. A node reads the nonces from its replica at its first start with this build, and saves them. If either side of a greeting lacks an id, the two must share one.

- A node without a metadata replica is compared by its topology: the shard count, and one node at the same address. It receives the nonces with the id, and until then takes no other topology from a member.
- A directory without an id learns it only from a greeting or from its own replica. Before, two foreign nodes accepted each other, and then took the id from the leader's reply.

The first fix compared only addresses. Comparing them with `--peers` would refuse a cluster that moves during its upgrade.

**Open.** A directory without a metadata replica is admitted if both clusters have the same shard count and have had one node id at the same address.
A shard's snapshot numbers its versions and segments from counters, and the commit log drops a transaction's id once it is resolved, so no random value links the two.
Segment checksums would refuse a cluster's own replica whose snapshot precedes a compaction, and admit a foreign one that loaded the same reference table.
What is left is to replay every replica and compare all rows at one version. That has no answer with fewer than three replicas or once that version is collected, and was not built.
Two stricter checks of the topology were tried, and kept a cluster's own nodes from rejoining: see [acks-1](replaced_metadata_members_acks-1.md) and [acks-3](nodes_lost_with_metadata_acks-3.md).

**Tests.** `FirstReleaseDirectoryTest`, on directories that 0.1.0 wrote, and `UnidentifiedDirectoryTest`. `KnownDirectoryIssueTest` shows what is open.

**Cost.** One more replay of the metadata log at the first start. A 0.1.0 backup of a single member can be refused if every node has restarted twice between the backup and the upgrade,
and one of another node if all addresses have changed. Start that node with an empty directory.
