# N24: a read error in a small file kept a replica from starting

Known before as N24, and reproduced by independent test.

**Symptom.** With `EIO` in `log/synced` or `vote`, the replica failed at every start, although its peers ran.

**Cause.** A wrong checksum was tolerated in these files, but a read error was not.

**Fix.** An unreadable `vote`, `shutdown`, `origin` or `sync-token` counts as corrupt, and is replaced. With peers, an unreadable marker makes the log damaged, so it is rebuilt in new files. A replica without peers still repeats the read of its log, which has no other copy. An unreadable `evidence` still ends the node with an error.

**Test.** `DamagedDiskTest.repairsUnreadableControlFiles`.

**Cost.** A transient error costs a copy of the log.
