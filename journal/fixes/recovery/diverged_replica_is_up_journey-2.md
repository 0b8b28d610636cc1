# journey-2: a replica that lacked a commit was `up`

Found by independent test, journey-2, and seen before with ledger-5.

**Symptom.** A replica that could not apply a commit passed `/health`, and counted toward the majority of `check-stop`.

**Cause.** Such a replica skips the entry or marks the table as damaged, and both count as applied. Only the Raft position decided whether it was current.

**Fix.** A replica with peers is not current while it has a skipped version or a damaged table. A single replica stays `up`: no peer could take over its intact tables, and its statements on the damaged one fail with XX001.

**Test.** `ReplicaRepairTest.reportsNoNodeAsUpWhoseReplicaHasSkippedACommit`. No test covers the damaged table.

**Cost.** Each check of a replica's state visits its tables. Not measured.
