# core-1: one stalled disk stopped all writes

Found by an independent tester (a model), with `fsfreeze` on the volume of the metadata leader. After about 1,000 commits nothing committed, and the node said `up`.

**Cause.** Heartbeats need no disk, so the leader kept its term until JRaft's queue was full, and then refused every proposal.

**Fix.** A replica whose log write is overdue by 1.5 election timeouts is not current. If it leads and a follower is current, it hands over, and fails its
pending proposals so that their senders try the new leader. A write gets half a second more per megabyte, so that a saturated disk causes no elections.

Suspending the whole node, as a pause does, was rejected without a trial: one slow `fsync` would then abort its transactions.

**Test.** `StalledDiskTest`. With the frozen volume, the longest gap between commits was 1.4 s in two runs, without an error.

**Cost.** A small write that takes 1.5 s moves a leadership, and the node reports `recovering` meanwhile.
