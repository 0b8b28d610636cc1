# commit-5: batches that update rows in ascending key order still deadlock

Open. Found by independent test, commit-5.

**Symptom.** Eight sessions each sent two pipelined batches of single-row updates, with keys ascending across both. 3 of 667 and 3 of 402 transactions got 40001 for a deadlock. Release 0.3.0 does the same (3 of 722). No update was lost.

**Cause.** A probe outlives its wait by 300 ms or more, and `DeadlockBreaker.reportWait` decides whether it is soft only when it reads it. A transaction's own probe that returned during its first batch was soft then. Once the second batch has advanced `restartStatement`, it counts as hard, and any wait of that batch fails without a cycle. A unit test confirms this mechanism; that it explains every failure under load is not confirmed.

**Fix.** None was tried. A row wait could discard its probes when it ends, as a table wait does, but a probe that arrives later would still count.

**Test.** `KnownDeadlockIssueTest.failsOnTheProbeOfAnEndedWait` is expected to fail.
