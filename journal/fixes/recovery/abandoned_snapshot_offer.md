# A failed snapshot copy kept its source's files

Found by a developer (a model), by reading the code behind [K32](failed_snapshot_copy_K32.md).

**Symptom.** A replica's copy failed, and it finished from another source. The first source kept that snapshot until its replica restarted. Compaction then freed none of its files, up to the size of a shard.

**Cause.** A source released a snapshot when the receiver said so, or had been unreachable for 30 s. This receiver did neither.

**Fix.** The 30 s count from the receiver's last request for a part of a file. A release after each failure would not do: it takes the link that has just failed.

**Test.** `InterruptedCopyTest.deletesTheSnapshotOfACopyThatFinishedFromAnotherSource`.

**Cost.** A receiver that stalls for 30 s must ask for the snapshot again. It keeps the files that it has.
