# operator-3: `restore --table` reused a sequence whose cached values were restored ids

Found by independent test, operator-3.

**Symptom.** The next row got the id of a restored one.

**Cause.** `last_value` is the end of the nodes' cached blocks, which stayed in use.

**Fix.** `SequenceAdvancer` locks the sequence and sets its position, which discards the blocks.

**Test.** `RestorableBackupTest.discardsTheCachedValuesOfASharedSequence`.

**Cost.** The restoring role must own the shared sequence. The restore waits for the open transactions that have used it, and later calls wait behind the restore (archive-6).
