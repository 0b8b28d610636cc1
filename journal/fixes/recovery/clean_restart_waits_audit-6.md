# audit-6: after a clean stop of five nodes, four wait for the fifth

Found by an independent tester (a model). Five metadata members stopped in turn on SIGTERM, and the first four started again. They waited for node 5 or `admin confirm-disks`. This is open.

**Cause.** A clean shutdown names every peer that answers as a witness, and the next start needs all of them.

**Tried.** Accepting any majority of the witnesses ends the wait in the unit test. `RecoverySimulationTest`, at its default size, and `RestoredDisksTest` pass with it. It is still unsafe, as this schedule shows, which was not run:

1. All five stop cleanly at once, so each is a witness of all others. An image of the volume of node 1 is taken.
2. Nodes 1, 4 and 5 start, confirm each other, and commit a write.
3. They stop, and node 1 is rolled back to its image.
4. Nodes 1, 2 and 3 start. None has met a later process of another, so they confirm each other and serve without the write.

One restored volume would then lose a commit silently. With all witnesses, that takes [images of a majority, or `confirm-disks`](restored_disks_K1.md).
The two majorities always share a member, but that can be the restored one. Naming fewer witnesses at the shutdown only changes which missing node causes the wait.

**Test.** `KnownShutdownIssueTest`.
