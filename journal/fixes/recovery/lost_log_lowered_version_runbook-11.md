# runbook-11: the loss of the metadata log lowered the cluster version

Found by independent test, runbook-11.

**Symptom.** After `accept-data-loss` of the whole metadata log, a cluster of version 5 had version 4 without a message, and so lacked every rule of version 5. A surviving member that had missed the finalization had the same effect.

**Cause.** Only the metadata log held the version, and a new log beside existing shards began at the lowest.

**Fix.** Each node keeps the highest version that it has seen in a reply, in its `identity` file or in a peer's state, and passes it on with that state. Each term of the metadata group begins with at least that version.
A peer's state has the version only from 5 on, so release 0.3.0 can read it until the finalization. A finalization that no surviving node has heard of is lost like any other entry.

The evidence files keep their format.

**Test.** `AcceptedMetadataLossTest.keepsTheClusterVersionAfterLossOfTheWholeLog` and `keepsTheClusterVersionAfterLossOfTheFinalization`.
The tests' `resetToClusterVersion4` relied on the bug; it now also lowers the `identity` files.

**Cost.** A few bytes in each exchange of states. Not measured.
