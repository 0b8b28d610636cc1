# An upgraded node at a new address can be refused by its own cluster

Found by an independent tester (a model).

**Symptom.** All nodes of a 0.1.0 cluster started the new build at new addresses. One was killed just after it had registered, and was then refused as
a node of another cluster. Nothing was lost.

**Cause.** Since [upgrades-6](upgrades-6_foreign_first_release_directory.md), a directory without a cluster id must share an address with the cluster.
The node registers its new address before it has saved the id or the new topology.

**Fix.** Open. Saving the cluster id before the first registration should fix it, and has not been tried. Deleting the node's `topology` file lets it
join.

**Test.** `KnownDirectoryIssueTest`.

**Cost.** None.
