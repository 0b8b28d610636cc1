# erasure-4: a backup under a leader of 0.3.0 reported that there was no leader

Found by independent test, erasure-4.

**Symptom.** A cluster of 0.3.0 had once accepted a loss of metadata. A backup of a sequence through an upgraded node failed with "the metadata group had no available leader for 10 s".

**Cause.** Since the fix of operator-8, such a node asks the leader whether the position is certain. Release 0.3.0 lacks that request.

**Fix.** The backup still fails, but with 55000 and a message that names the leader and the remedy: upgrade the metadata members first. Taking the logged position instead would bring operator-8 back.

**Open.** A leader of 0.3.0 shows an uncertain position only by refusing to allocate a value. A backup that used up a value of each sequence was not tried.

**Test.** The tester's script, which needs a build of 0.3.0. `AcceptedMetadataLossTest.readsThePositionOfASequenceForABackupBeforeFinalization` expects the failure under a leader that reports that release.

**Cost.** Until `finalize-upgrade`, such a cluster reads its status once more for each sequence of a backup. Not measured.
