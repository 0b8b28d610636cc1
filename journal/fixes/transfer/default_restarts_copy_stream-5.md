# stream-5: SET DEFAULT restarted the copy of all tables

Found by independent test, stream-5.

**Symptom.** Recurring `SET DEFAULT` on one table kept a copy from ending. The test for the fix also showed wrong rows, if unpublished columns of a row filter exchanged their names during a copy.

**Cause.** The check after the copy compared the `xmin` of each published column, which any alteration changes.

**Fix.** Once it holds a heap's lock, `TableCopier` checks that each name, also in the row filter, still resolves to the snapshot's column. The filter's text is produced before that lock, so it must also equal the latest text after the copy. By reading, only three exchanges of names would pass both checks: between the snapshot and the read of its catalog, before the lock, and before the end. Producing the text under the lock would lock the root after its partition, and could deadlock with the source's DDL.

**Test.** `SourceTransactionTest.continuesCopyAfterChangedDefault`, `repeatsCopyIfColumnsExchangeNames` and `repeatsCopyIfUnpublishedColumnsOfRowFilterExchangeNames`.

**Cost.** One more query for each range of a copy; not measured.
