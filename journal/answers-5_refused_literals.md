# answers-5: a literal that is now refused failed a whole restore

**Found by** an independent tester (a model). A backup with `'2026-01-05 10'` in a view or default restored no table, since the parser no
longer guesses at that spelling.

**Cause.** Only some errors of a view were tolerated, and none of a table.

**Fix.** After a data exception, `restore` leaves out that view or index. It creates such a table without defaults, and adds each valid one.
Every omission is printed.

**Test.** `BackupFidelityTest.leavesOutOnlyWhatHasALiteralThatIsNoLongerValid`.

**Cost.** The operator must define those objects again.

**Rejected.** Keeping the old parser for backups would restore its misreadings, such as 01:00 for 10.
