# N2: confirm-disks accepts a rolled-back volume after a reboot

Known before as N2. It is open.

**Symptom.** Two of three members hold a commit. One is down, and the other returns to an image on a rebooted machine. After `confirm-disks`, the commit is gone.

**Cause.** The two running members have the bytes of a power failure at the time of the image, which is the case that the command exists for.

Take a time t at which all members have the same log, and cut node 3 off. In history A, an image of node 2 is taken at t, the nodes 1 and 2 acknowledge a commit, node 1 goes down, and node 2 returns to its image on a rebooted machine.
In history B, the nodes 1 and 2 lose power at t, and node 2 boots. In both, node 2 has its bytes of time t and no shared memory, node 3 has heard nothing since t, and node 1 is silent. The command gets the same inputs, and must succeed in B.

**Fix.** None is possible without the missing member. Where evidence remains (a sync record, a copied directory, or a position that a peer has saved), the command already refuses, and `--force` names what it discards.

**Test.** `KnownDiskIssueTest.confirmsRolledBackVolumeAfterReboot` is expected to fail.

**Cost.** None.
