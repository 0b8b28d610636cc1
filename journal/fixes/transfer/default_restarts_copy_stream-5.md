# stream-5: SET DEFAULT restarted the copy of all tables

Found by independent test, stream-5.

**Symptom.** Recurring `SET DEFAULT` on one table kept a copy from ending.

**Cause.** The check after the copy compared the `xmin` of each column, which any alteration changes.

**Fix.** Once it holds a heap's lock, `TableCopier` checks that each name still resolves to the snapshot's column and type. The `xmin` counts only with a row filter, whose text is produced before that lock.

**Test.** `SourceTransactionTest.continuesCopyAfterChangedDefault`, and `repeatsCopyIfColumnsExchangeNames` for the new check.

**Cost.** One more query for each range of a copy; not measured. With a row filter, `SET DEFAULT` still restarts the copy.
