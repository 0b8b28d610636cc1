# disks-2: a stalled disk still blocked writes for 11 s

Found by an independent tester (a model), in the fix of core-1.

**Symptom.** With queries running, about one stall in four blocked the inserts of both healthy nodes for 11 to 12 s, and a large insert often waited
until the disk returned. No write was lost.

**Cause.** After the first handover, `VoteFile.save` blocks with JRaft's node lock. The control event loop then blocked on that lock, so the node's other groups
never handed over, while its other connections still answered.

**Fix.** While a vote is being saved, appends leave the event loop, and reads do not take the lock. An overdue save counts as a stall, and the replica then refuses calls, so that no threads
pile up. A stalled replica fails its pending proposals however it lost the leadership. A leader that has applied none of its proposals for 0.5 s logs an empty entry: if the stall began in the
creation of a segment, no write to the log would otherwise show it.

A save that began between that check and the append could still block the loop. So an append now runs on the loop only if `tryLock` succeeds, and holds the lock throughout; a read waits for it for 100 ms at most.
JRaft itself releases the lock before it wakes the apply thread, which may need it while its queue is full. The append therefore also requires half of that queue to be free.
Moving every append off the loop would add a thread switch to each commit.

**Tests.** `StalledDiskTest` blocks the vote with a named pipe, and the apply thread and the group with their locks. With a frozen volume, the slowest statement of 15 stalls took 3.1 s.

**Cost.** Two empty entries a second while a leader's commits wait.
