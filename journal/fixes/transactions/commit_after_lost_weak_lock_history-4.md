# history-4: a transaction that had lost a weak table lock still committed

Found by independent test, history-4.

**Symptom.** It read the table before and after another node's `TRUNCATE`.

**Cause.** A commit without changes checked only logged locks.

**Fix.** It also asks whether its epoch has ended, if its node has learned of any logged lock request since the first lock. A node that knows of none has read nothing that the holder of one has committed, so its commit can still succeed.

**Test.** `LostLockTest.failsACommitThatHasLostAWeakLock`.

**Cost.** One round trip for such a commit during a schema change.
