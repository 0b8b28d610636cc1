# upgrades-6: a 0.1.0 data directory of another cluster was admitted

Found by an independent tester (a model). At an upgrade, one node started on the directory of another cluster. Queries returned its rows, and with higher terms it replaced the majority's commits. This is fixed in part.

**Cause.** A directory of 0.1.0 has no cluster id, and a missing id matches every cluster.

**Fix.** Its saved topology identifies it instead. If either side of a greeting lacks an id, the two topologies must have one node at the same address. Such a node also ignores the metadata leader's replies
until a peer has passed that check, because a reply would give it the id.

Comparing the saved addresses with `--peers` was rejected: it would refuse a cluster that moves during its upgrade. The logs cannot be compared, because their random values end at different snapshots.

**Open.** The directory is still admitted if both clusters have had the same node id at the same address, or if two such directories pass the check with each other.

**Tests.** `UnidentifiedDirectoryTest`. `KnownDirectoryIssueTest` shows what is open.

**Cost.** A 0.1.0 backup of one node is refused once every node, itself included, has changed its address. Start that node with an empty directory.
