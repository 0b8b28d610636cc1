# disks-2: a stalled disk still blocks writes for 11 s

Open. Found by an independent tester (a model), in the fix of core-1.

With queries running, about one stall in four blocked the inserts of both healthy nodes for 11 to 12 s, and in four of six such cases a large insert waited
until the disk returned. No write was lost. After the first handover, `VoteFile.save` blocks with JRaft's node lock. The control event loop then blocks on that
lock, so the node's other groups never hand over, while its other connections still answer.

No fix was tried yet: appends must leave the event loop while a vote is being saved. The reproduction needs root and a frozen file system, and hits only
some stalls, so there is no test.
