# disks-1: a follower on a nearly full disk defers a small merge for good

Found by an independent tester (a model).

**Symptom.** With 55 MiB free, a follower deferred a merge of a few kilobytes. Its flushes waited behind that job, and the disk filled. The fix of
tools-3 had caused this; it was never released.

**Cause.** Below a quarter of the reserve the limit for merges was negative, and jobs run in log order.

**Fix.** A logged merge may also take half of the free space. Skipping it is no option, because later jobs name its output. A larger merge still waits
until space is freed.

**Test.** `DiskSpaceTest`, and the tester's reproduction on a loop volume.

`FullDiskTest` required the faulty deferral at 64 MiB. It now requires a deferral if the merge would take all free space, and a merge at 55 MiB.

**Cost.** None.

**What remains.** `DELETE` frees the space again, but the garbage between two merges can still exceed 55 MiB, because the leader plans for its own disk. On a busy
machine the disk filled in one of two runs with the fix, in neither of two runs without any deferral, and in one run of 1ab9eb4e. No test shows this remainder.
