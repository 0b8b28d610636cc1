# At 10,000 prepared statements, a client could not roll back

Found by an independent tester (a model). The limit also refused the unnamed statement, through which drivers send `ROLLBACK` and `DEALLOCATE`.
The limit of portals had the same mistake. Both now count only named objects.

Test: `SessionRetentionTest.runsUnnamedStatementsAtTheCountLimits`. The fix has no cost.
