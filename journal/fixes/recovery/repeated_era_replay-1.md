# replay-1, replay-3: a second restore of one backup repeated the era of the first

Found by independent test, replay-1 and replay-3.

**Symptom.** One file backup was restored twice without a reboot, and the loss was accepted each time. Both histories returned the same `bigint` sequence values, versions and relation ids.
When one disk then returned to a backup from between the restores, the cluster stopped, and after another accepted loss served a mix of both histories without an acknowledged row.

**Cause.** A new era is the successor of the highest one in the nodes' `evidence` files, which the restore had replaced. The sync record had the later era, but nothing read it.

**Fix.** A node raises the era of its metadata floor to that of its sync record, before it answers a peer. So `accept-data-loss`, `confirm-disks` and `abandon-node` all choose a later one.
It takes only the era, which names no commit and no removed node, and so can neither stop a cluster nor fence a node.

**What stays open.** After a reboot of every machine that knew the era, nothing records it. That is part of [N1](all_nodes_restored_N1.md).
An era from the clock, or a random one, does not fit. Each era skips 10,000 of the 2^23 registration numbers, which allows about 800 eras, and the terms of shards overflow at era 9,223.
Release 0.3.0 applies the same arithmetic to the log. Nor would such a restore start an era, since no loss is noticed.

**Test.** `RestoredClusterTest.repeatsNoEraAfterASecondRestoreOfOneBackup`, seen failing first. The tester's scripts pass.

**Cost.** A node that brings a sync record from a discarded history can make the metadata group enter that era at its next restart, which skips numbers. Not measured.
