# closing-1: waiters for one table delayed the detection of a deadlock on others

Found by independent test, closing-1. A regression of the fix of stress-2.

**Symptom.** Beside 300 or 600 sessions that waited for one table, a cycle of four sessions on other tables got its 40001 after 5.0 or 10.8 s. It took 0.3 and 0.7 s before.

**Cause.** All waiters of a node shared one queue of polls, and a probe advances only at a poll.

**Fix.** `LockPollQueue` has a queue for each relation, and these take turns. The node's total rate is unchanged, because thousands of waiters would otherwise cost all nodes their leases.
With 600 waiters on one node, the tester's script measured 2.54 s before and 0.05 s after.

**Test.** `LockPollQueueTest`. It failed with one queue for all relations.

**Cost.** A member of a cycle still takes turns with the other waiters of its own table, and with each other table that has waiters.
