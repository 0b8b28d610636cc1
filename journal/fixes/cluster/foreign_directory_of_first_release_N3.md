# N3: --assign-cluster-id accepts a directory of another cluster

Known before as N3, and reproduced by independent test. It is open.

**Symptom.** Two clusters of release 0.1.0 with one replica ran the same statements with other values. The first was upgraded with the second's data node, and served its rows after a warning.

**Cause.** Format 1 has no cluster id, and its commit log has no value that depends on a row. Once a shard has compacted the entries that the commit log names, only positions and column types can be compared.

**Fix.** None is possible: the metadata of both clusters is then equally consistent with the shard. Refusing every directory that cannot be verified would refuse the upgrade of ordinary clusters. [The decision](../../decisions/cluster/comparing_shard_logs_of_first_release.md) has the other options.

**Test.** `KnownDiskIssueTest.servesForeignDirectoryOfFirstRelease` is expected to fail.

**Cost.** None.
