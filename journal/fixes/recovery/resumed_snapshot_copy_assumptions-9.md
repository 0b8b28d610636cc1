# assumptions-9: an interrupted copy of a snapshot failed at its next attempt

Found by independent test, assumptions-9.

**Symptom.** The second attempt logged `FileAlreadyExistsException`, and deleted the staged files.

**Cause.** It linked the files of the local snapshot again, although the first attempt had staged them.

**Fix.** It skips the files that are staged.

**Test.** `SnapshotCopyTest.resumesCopyThatHasLinkedFileOfLocalSnapshot`.

**Cost.** None.
