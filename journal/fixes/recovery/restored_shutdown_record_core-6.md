# core-6, core-7: the record of a clean shutdown was trusted too much, and too briefly

Found by an independent tester (a model). One replica, restored with such a record, skipped the fence, and a commit was lost on all three (core-6).
A second SIGTERM, while the replica still waited, counted as a crash, and the cluster then waited for a dead node (core-7).

**Cause.** The proof assumed that a later process must poll a witness. It can also start behind a fence, or after `confirm-disks`, with the other member.
And the record was deleted when the replica opened, not when it started.

**Fix.** The record is void if the group has entered a later era, or if the directory is a copy. A first version trusted a copy whose witnesses were running;
in this fault they are. The record now stays until the gate is passed, and lists the processes that only waited. A witness must have met no other process
since the shutdown. Accepting any listed process as the last one would not do: one that had run the replica could lie before it.

**Test.** `CleanShutdownTest`, `RecoveryTest.keepsACleanShutdownAcrossAStartThatOnlyWaited`.

**Cost.** A shard is fenced once more if it was fenced while the replica was down. A node remembers 16 processes per peer instead of 4.
