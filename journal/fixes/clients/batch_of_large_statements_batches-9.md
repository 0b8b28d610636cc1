# batches-9: A batch of a statement with many constants exhausted the heap

Found by independent test, batches-9.

**Symptom.** 4,000 executions of a prepared `INSERT` with 1,440 rows ended a node with 768 MB.

**Cause.** Only the bytes of the messages limited a write set, and nothing reserved its bound expressions. `VALUES` evaluated all of its rows at once, and `RETURNING` created vectors for every statement and column first.

**Fix.** `WriteSetBinder` counts its expressions and constants. `WriteSetRunner` reserves that while the set runs, and ends a set at a sixteenth of the pool; a refused reservation splits it. `ValuesOperator` evaluates 8 MiB at a time, `WriteOutcome` creates vectors for statements with rows, and the lookahead reserves for its parser.

**Test.** `ExtremeInputTest.runsBatchOfStatementsWithManyRows` and `runsBatchOfStatementsWithWideResults`.

**Cost.** Batches of large statements run in more sets. Not measured.
