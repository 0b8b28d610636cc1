# K3, K4: an operator's command lost writes silently

Both were documented limits.

**Cause.** `confirm-disks` was taken at its word, even for a disk that the cluster knew to be old. Abandoning a majority of the metadata group counted as
accepting a loss, so nothing reported one, and indexes and replicated tables were not repaired.

**Fix.**

- A replica whose directory is a copy ([K1](restored_disks_K1.md)), or lacks an entry that it once had, ignores a confirmation. The command is refused if the
  majority needs such a replica. `--force` overrides that, because a moved directory is a copy too, and the only other remedy would retire a node for good.
- An abandoned majority of the metadata group gives XX001 until `accept-data-loss`. A shard needs that only if it lacks a committed write, which the commit log knows exactly.
- All three commands print what they may discard.

**What cannot be told apart.** A volume that was rolled back to an image, of which no reachable node has later evidence, equals the volume after a crash at
that moment. `confirm-disks` accepts it, and names the nodes whose commits would then be discarded. `KnownRecoveryIssueTest` shows that.

**Test.** `RestoredDisksTest`, `RecoveryTest.resumesOnceTheOperatorAbandonsLostNodes`, `RecoveryScenarioTest.needsACleanShutdownOrAConfirmationWhileOneOfThreeIsDead`,
and a sequence in `RecoverySimulationTest`, whose generator used to exclude this loss.

**Cost.** Abandoning a metadata majority takes one more command and rebuilds all indexes, also if the survivor was current.
