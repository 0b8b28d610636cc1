# repairs-6: an upgraded node at a new address was refused by its own cluster

Found by an independent tester (a model).

**Symptom.** All nodes of a 0.1.0 cluster started the new build at new addresses. One was killed just after it had registered, and was then refused as
a node of another cluster. Nothing was lost.

**Cause.** The first fix of [upgrades-6](foreign_first_release_directory_upgrades-6.md) required a directory without a cluster id to share an address with the cluster.
The node registered its new address before it had saved the id or the new topology.

**Fix.** Such a node obtains and saves the id before its first registration. A directory with a metadata replica no longer depends on addresses.

**Test.** `FirstReleaseDirectoryTest.savesTheClusterIdBeforeTheFirstRegistration` and `admitsALaggingMemberAfterAllAddressesHaveChanged`.

**Cost.** One more request and one synced file at that first start.
