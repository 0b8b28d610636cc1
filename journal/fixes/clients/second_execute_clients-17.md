# clients-17: a second Execute of a finished write is acknowledged

Found by an independent tester (a model).

**Symptom.** Two Execute messages for one portal gave `INSERT 0 1` twice, and one row.

**Cause.** The portal sent its stored tag again.

**Fix.** A finished portal without a result set gives 55000.

**Test.** `StatementOutcomeTest.refusesASecondExecuteOfAWrite`.

**Cost.** None.
