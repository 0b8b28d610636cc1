# queue-2: the first waiter behind a writer can lose its lease

Open. Found by independent test, queue-2, as a remainder of stress-2.

**Symptom.** An open `INSERT` held a table, and a node whose `LOCK` was first in the queue paused for 2.5 s. Its unrelated transactions failed with 40001.

**Cause.** A later waiter ends the lease of a silent node whose request may be granted. Only the writer's node knows that the first request still waits.

**Fix.** None was tried.

**Test.** `LockFailoverTest` has the expected failure.
