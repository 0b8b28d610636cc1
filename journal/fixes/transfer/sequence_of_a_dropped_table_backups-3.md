# backups-3: a backup stored the start value for the sequence of a table that was dropped after its snapshot

Found by independent test, backups-3.

**Symptom.** The restored table repeated its ids.

**Cause.** The position is read from the latest state, from which the drop had removed it.

**Fix.** From cluster version 5 on, the metadata keeps the counters of at least the last 5,000 dropped sequences. Repeating the backup would never end under continuous drops.

**Test.** `RestorableBackupTest.keepsThePositionOfASequenceThatIsDroppedAfterTheSnapshot`, and `SequenceCountersTest` for the limit.

**Cost.** `SequenceCounter` has an appended component.

## Below cluster version 5

The counter is still removed there. So after reading the positions, a backup checks that the latest catalog has all its sequences, and otherwise takes a new snapshot. After 12 attempts it fails with 40001.
`UnfinalizedBackupTest.listsNoStartValueForASequenceThatIsDroppedAfterTheSnapshot` shows the check. It costs one more snapshot.
