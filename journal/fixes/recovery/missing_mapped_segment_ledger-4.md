# ledger-4: a deleted segment of a running replica stopped the truncation of its log

Found by independent test, ledger-4.

**Symptom.** A file in `work/` was deleted while it was mapped. Every later snapshot failed, and the log grew beyond `--max-log-mb`.

**Cause.** The failed link counted as a transient error of the snapshot, which was only repeated.

**Fix.** A missing segment is reported like one whose sync has failed. The replica restarts, and links the file of its snapshot or writes it from its log.

**Test.** `DamagedDiskTest.truncatesTheLogAfterMappedSegmentIsDeleted`.

**Cost.** One more system call for each segment and snapshot.
