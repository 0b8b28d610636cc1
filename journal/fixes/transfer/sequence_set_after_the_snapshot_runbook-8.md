# runbook-8: a backup stored a position that `setval` had lowered after its snapshot

Found by independent test, runbook-8.

**Symptom.** The restored table repeated its ids.

**Cause.** Positions were read from the latest state, as if they only advanced.

**Tried.** Taking a new snapshot after any `setval` let any role fail every backup ([manifest-2](setval_fails_backups_manifest-2.md)), and was reverted.

**Fix.** From cluster version 5 on, a `setval` that moves a counter back records the old position and its commit version. A backup takes the furthest position since the version of its snapshot.
A counter keeps only those records that are beyond all later ones, and at most 16. Beyond that it merges the two oldest, which can only move a backup's position ahead.

**Open.** Until `finalize-upgrade` no counter may have the new field (`AcceptedMetadataLossTest.readsThePositionOfASequenceForABackupBeforeFinalization`).

**Test.** `RestorableBackupTest.listsNoPositionThatSetvalHasLoweredAfterTheSnapshot`, seen to fail first, and `SequenceCountersTest.findsNoPositionBeforeThatOfASnapshot`.

**Cost.** A new field in the metadata snapshot. A backup reads each position from the leader instead of logging an entry; not measured.
