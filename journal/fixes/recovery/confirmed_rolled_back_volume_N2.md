# N2: confirm-disks accepts a rolled-back volume after a reboot

Known before as N2. It is open.

**Symptom.** Two of three members hold a commit. One is down, and the other returns to an image on a rebooted machine. After `confirm-disks`, the commit is gone.

**Cause.** The two running members have the bytes of a power failure at the time of the image, which is the case that the command exists for.

**Fix.** None is possible without the missing member. Where evidence remains (a sync record, a copied directory, or a position that a peer has saved), the command already refuses, and `--force` names what it discards.

**Test.** `KnownDiskIssueTest.confirmsRolledBackVolumeAfterReboot` is expected to fail.

**Cost.** None.
