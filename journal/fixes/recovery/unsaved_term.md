# A running replica answered in a term that it had failed to save

Found by a model that read JRaft's source for [blocks-1](acknowledged_failed_write_blocks-1.md).

**Symptom.** A follower that could write its log but not its vote file acknowledged entries and confirmed barriers in a term that was only in memory.

**Cause.** `NodeImpl.stepDown` in JRaft 1.4.1 only logs a failed save. JRaft's own storage stops the node, but `VoteFile` only returned false.

**Effect.** No second vote or lost write was found. JRaft checks the save of every vote, which includes the term. After a restart, the recovery gate treats the
disk as a possible backup: it takes the highest term of its log and its peers, and trusts a clean shutdown only if the disk has that shutdown's term.

**Fix.** While its term is unsaved, a replica answers Raft calls and barriers with 57P03. It repeats the save at each tick.
A restart was not chosen: beside a node that is down, that costs a shard a fence.

**Test.** `FailedTermSaveTest`. Its cases for an entry and a barrier fail without the fix. `grantsOneVotePerTermAcrossRestart` passed before it too.

**Cost.** Such a replica counts toward no commit until the save succeeds. One more comparison for each call; not measured.
