# history-7: a pause of 5 s collected a node's snapshots

Found by an independent tester (a model). A read-only transaction got 72000 because another session of its node held a lock.

**Cause.** The leader ends an epoch early to break a lock, and computed the horizon from live epochs only.

**Fix.** A node's last report bounds the horizon for the whole lease of 10 s, whatever the state of its epoch.

**Test.** `MetadataStateTest.keepsTheSnapshotsOfAnEpochThatEndedEarlyForTheWholeLease`.

**Cost.** A new leader keeps the horizon for 10 s if a node is down.
