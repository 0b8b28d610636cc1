# closing-1: waiters for one table delay the detection of a deadlock on others

Open, and without a test. Found by independent test, closing-1. A regression of the fix of stress-2.

**Symptom.** Beside 300 or 600 sessions that wait for one table, a cycle of four sessions on other tables got its 40001 after 5.0 or 10.8 s. It took 0.3 and 0.7 s before.

**Cause** (read). All waiters of a node share one queue of polls.

**Fix.** None was tried; a queue for each table is the first option. The shared rate is kept, because without it thousands of waiters cost all nodes their leases.
