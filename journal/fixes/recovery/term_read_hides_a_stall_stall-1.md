# stall-1: a follower that waited for a read did not notice its stalled disk

Found by CI, where `StalledDiskTest.restartsCleanlyWhileAPeerHasAStalledDisk` once timed out.

**Symptom.** The replica stayed current for 40 s while its log file was blocked.

**Cause.** To check an append, JRaft reads the whole previous entry for its term, under the group's lock. If that entry is not cached, the read waits for the file, so no write begins, and only writes count as a stall.
The failure did not repeat in about 300 runs. Clearing the cached entry gave the same symptom in 2 of 2 runs, with a thread blocked in that read. That this happened in CI is an inference.

**Fix.** The log answers such a read from its terms in memory, as it already did after a read error.

**Not chosen.** Making the test block only writes: a real disk can stall reads too.

**Test.** `StalledDiskTest.detectsAStallAfterAHeartbeatAsksForATerm`; the same steps failed without the fix. The first test is unchanged.
`RaftLogTest.keepsTermOfUnreadableEntryAndReportsIt` now expects the report from the read of the entry, and none from that of its term.

**Cost.** A look at three stack frames for each entry that is read from a file; not measured. A term no longer reveals an unreadable entry, which is found when it is sent or applied, or at the next start. A single replica can then miss the final snapshot that would have made that entry unnecessary, as for any other entry that nothing reads.
