# N3: --assign-cluster-id accepts a directory of another cluster

Known before as N3, and reproduced by independent test. It is refused since 0.4.0.

**Symptom.** Two clusters of release 0.1.0 with one replica ran the same statements with other values. The first was upgraded with the second's data node, and served its rows after a warning.

**Cause.** Format 1 has no cluster id, and its commit log has no value that depends on a row. Once a shard has compacted the entries that the commit log names, only positions and column types can be compared.

In history A, a cluster inserts the value 1, and its data directory is then swapped for that of a twin that has inserted 2 at the same positions. In history B, the cluster itself inserts 2.
The shard's files are those of an insert of 2 in both. The metadata log has versions, positions, row counts and random registration nonces, and no shard of format 1 stores a nonce. So the metadata of A is also a possible result of B, which must be upgraded.
Only statistics depend on values, and they may be absent or older than the last write.

**Fix.** No comparison can tell the two apart, and a plain refusal would prevent the upgrade of ordinary clusters. So a directory without a proof stays closed until the operator creates `origin-confirmed` in it. Before, it was served after a warning. [The decision](../../decisions/cluster/comparing_shard_logs_of_first_release.md) has the other options.

**Test.** `ClusterIdAssignmentTest.opensAnUnprovenShardOnlyAfterConfirmation`.

**Cost.** One more step for each data node without a metadata replica, in an upgrade from 0.1.0.
