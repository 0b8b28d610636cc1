# N24: a read error in a small file kept a replica from starting

Known before as N24, and reproduced by independent test.

**Symptom.** With `EIO` in `log/synced` or `vote`, the replica failed at every start, although its peers ran.

**Cause.** A wrong checksum was tolerated in these files, but a read error was not.

**Fix.** An unreadable `vote`, `shutdown`, `origin` or `sync-token` counts as corrupt, and is replaced. With peers, an unreadable marker makes the log damaged, so it is rebuilt in new files. A replica without peers still repeats the read of its log, which has no other copy. Such a replica replaces an unreadable marker, as it does a corrupt one. An unreadable `evidence`, `processes`, `topology` or `cluster-id` also counts as corrupt.

**Test.** `DamagedDiskTest.repairsUnreadableControlFiles` and `replacesTheUnreadableMarkersOfSingleReplicas`, and `NodeDirectoryTest.takesUnreadableFilesForCorrupt`. `KnownDamageIssueTest` is expected to fail for the log of a single replica.

**Cost.** A transient error costs a copy of the log, or the evidence that only that file had.
