# K1, K2: restored disks that look like a crash

Known as a documented limit; an independent tester (a model) reproduced it. Two of five disks were restored while a third node was down, and the cluster served
without its last commit.

**Cause.** After a restart of all reachable members, the gate assumed that at most as many disks were old as a shard tolerates. Evidence against that
assumption is saved up to 2 s late (K2), and does not exist if the other nodes stopped before the backup.

**Fix.** The assumption is gone. Without all members, a metadata replica starts only if every majority contains a *running* member. So the age of the evidence
no longer decides whether a missing member is awaited.

A second assumption of the same kind was hidden in the clean shutdown: its witnesses confirm each other, also if all were restored from copies made after it.
Each replica now records the inode number and change time of a file that it creates at every start, which no file copy preserves. The record in a copied
directory is ignored. Dropping the rule for a stopped majority was the alternative; it would make a planned restart beside a dead node need an operator.

**What cannot be told apart.** In both cases every bit that the cluster can read is equal to that of a harmless history.

- All members answer, a majority is restored, and no other node has heard of the lost commits. No disk holds them, so there is nothing to wait for.
- A majority stopped cleanly, and whole volumes are later rolled back to images of that moment, while the other members are down. So is one member that has since started
  on `confirm-disks` without its witness. Service stops when one returns with later commits.

The inode check could notice the first case if the restore was a file copy. But a cluster that was moved, or restored on purpose, has the same copied files, so each of those would need
`accept-data-loss`, and no commit would come back. Only a counter outside all restored volumes could tell, and Convoy depends on no other service.

**Test.** `RestoredDisksTest` (backups from the moment at which two other nodes stop; copies of a cleanly stopped majority), and a sequence in `RecoverySimulationTest`.
`RecoveryScenarioTest.servesAfterRestartsWhileANodeIsDead` now requires the wait, and then the same rows after `confirm-disks`.

**Cost.** After a crash of all nodes, five all-role members with one dead wait for it or for `confirm-disks`; they used to serve after 12 s. So does the
first start after an upgrade, a move or a `chown` of the directories while a member is down (replicas-3). A start of a replica takes two more syncs.
