# commit-5: batches that update rows in ascending key order still deadlock

Found by independent test, commit-5.

**Symptom.** Eight sessions each sent two pipelined batches of single-row updates, with keys ascending across both. 3 of 667 and 3 of 402 transactions got 40001 for a deadlock. Release 0.3.0 does the same (3 of 722). No update was lost.

**Cause.** A probe outlives its wait by 300 ms or more, and `DeadlockBreaker.reportWait` decides whether it is soft only when it reads it. A transaction's own probe that returned during its first batch was soft then. Once the second batch has advanced `restartStatement`, it counts as hard, and any wait of that batch fails without a cycle. A unit test confirms this mechanism; that it explains every failure under load is not confirmed.

**Fix.** A probe names the statement that waits, and its initiator ignores that of another statement. A receiver ignores the probes for rows of statements that it has rolled back, which a restart would also have made hard. The message has the same layout. The load of the first report was not repeated.

**Test.** `DeadlockBreakerTest.ignoresTheProbesOfAnEndedCycle`.

**Cost.** A transaction keeps the ranges of its rolled-back statements. Not measured.
