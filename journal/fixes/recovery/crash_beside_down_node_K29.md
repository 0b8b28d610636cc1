# K29: the cluster waits after a crash beside a node that is down

Open by design. A documented limit, which an independent tester (a model) reproduced.

A restarted disk may be a backup. If only it and the missing node held the last commit, serving would lose that commit silently, and the running nodes
cannot tell the two cases apart. An earlier version assumed a bound on restored disks instead, and [lost commits](restored_disks_K1.md).
The missing node or `admin confirm-disks` ends the wait. `KnownFaultIssueTest` shows it.
