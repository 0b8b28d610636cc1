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

**A second fix.** The disk still filled in one of two runs. The code had three further causes:

| Cause | Fix |
|---|---|
| A leader planned nothing else while a flush was due, which steady updates make permanent | While a member is short of space, up to eight cleanups follow the flushes |
| It considered only its own disk, and paused for 5 s after a fruitless search | It uses the heartbeats' list of full nodes, and then searches each second |
| A larger merge still blocked all later jobs | A job passes the deferred merges with which it shares no segment, which changes no output |

`FullDiskTest` shows the first and the third, and compares the files with those of a replica that kept the order. The cost is up to one search of the shard's segments a second while a disk is nearly full.
A follower whose live rows outgrow its disk still falls behind, because a full minority stops no writes.
