# ledger-1: the rows of a rolled-back `DELETE` stayed invisible

Found by independent test, ledger-1.

**Symptom.** Without a fault, rows of a rolled-back `DELETE` or `UPDATE` vanished for all sessions, and a rewrite of the table lost them. The tester saw it beside 2,000 other uncommitted deletes.

**Cause.** `VisibleDeletes` derives a segment's deleted positions from a cached base, and listed the pending stamps of the new base afresh. A stamp that was decided after the old base had been tested left its positions in the new one, but not its entry.

**Fix.** The new base inherits each stamp of the old one that has not committed through its version.

**Test.** `VisibleDeletesTest`.

**Cost.** A set in place of a list of pending stamps. Not measured.
