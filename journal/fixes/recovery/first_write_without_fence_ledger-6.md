# ledger-6: a shard without commits forgot prepares, and their transaction committed

Found by an independent tester (a model). During the first load of a cluster, a majority of a shard restarted with empty disks. The load wrote more rows and committed only those, without an error.

**Cause.** A restarted majority is fenced, unless the group is new. The gate took a shard for new if its logs were empty and the commit log had no position of it, which lasts until its first commit.

**Fix.** The reply to a registration says whether it is the node's first, and only that process starts a new shard without a fence. Replicas of shards open only after the registration.
Fencing every new shard was rejected: the fence of a slow founder could fail the first transactions of a healthy cluster.

**Test.** `FirstWriteFenceTest`.

**Cost.** After a crash of a majority, a shard without commits is fenced like any other.
