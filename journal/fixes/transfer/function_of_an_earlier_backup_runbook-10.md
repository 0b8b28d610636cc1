# runbook-10: `restore --table` refused an unchanged function of a backup of 0.3.0

Found by independent test, runbook-10.

**Symptom.** It called the function incompatible.

**Cause.** The fix of backups-2 prints its path in another clause.

**Fix.** Both clauses count as equal.

**Test.** `RestorableBackupTest.sharesAFunctionWhosePathAnEarlierReleasePrintedAsFixed`.

**Cost.** None.
