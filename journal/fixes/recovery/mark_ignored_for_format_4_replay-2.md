# replay-2: a data node ignored its mark after a restore from before finalization

Found by independent test, replay-2.

**Symptom.** A cluster was upgraded, finalized, and restored from a file backup of 0.3.0. Only the metadata machine had rebooted. The cluster served the backup without an error.

**Cause.** The mark in shared memory was not read for a directory of format 4, because 0.3.0 may have run on it since ([erasure-2](stale_evidence_stops_upgrade_erasure-2.md)).

**Fix.** Every directory names its last process, also in 0.3.0. The mark now lists up to 16 processes that ran on the directory before it was saved, and counts for format 4 if the directory names one of them.
A later process of 0.3.0 has a new random id, so erasure-2 cannot return.

**What stays open.** The list begins with the last process before the upgrade, or before the machine's last reboot. An earlier backup names an unknown process, as does a directory on which 0.3.0 has run since.
Only the start times of the processes differ. Comparing them was rejected: a clock that is set back would bring back erasure-2. This is a clause of [N1](all_nodes_restored_N1.md).

**Test.** `RestoredClusterTest.reportsTheLossAfterARestoreFromBeforeFinalization`, seen failing first; `ignoresAMarkThatAProcessOfFormat4HasNotUpdated` covers erasure-2.
`KnownDiskIssueTest.servesOlderBackupOfFormat4BesideAMark` is expected to fail.

**Cost.** A restore with this build can need `accept-data-loss` before finalization too. So can a return to 0.3.0 in which one data node never runs that release, and is started with this build.
